"""The demo command and its live progress view."""

from pathlib import Path
from typing import Any

import click
from rich.console import Console, Group, RenderableType
from rich.live import Live
from rich.progress_bar import ProgressBar
from rich.spinner import Spinner
from rich.text import Text

from bodega.cli.member_options import add_format_options
from bodega.cli.options import PATH, enable_progress_log, json_option
from bodega.cli.signals import run_until_signalled
from bodega.cli.simulate import report_summary
from bodega.client.sources.options import SourceOptions
from bodega.client.sources.source import iter_texts
from bodega.protocol.errors import InputError
from bodega.protocol.run.manifest import Normalization
from bodega.simulation.demo import generate_demo_corpus, simulate_demo
from bodega.simulation.processes.runner import ScheduleRunner

_VISIBLE_EVENT_COUNT = 8


@click.command()
@click.argument("files", metavar="[FILE]...", nargs=-1, type=PATH)
@add_format_options
@json_option
def run_demo(files: tuple[Path, ...], as_json: bool, **source_options: Any) -> None:
    """Run the main job on a temporary cluster, one client per FILE, kill processes, and check the model."""
    options = SourceOptions(**{name: value for name, value in source_options.items() if value is not None})
    # The demo is a workload, which compares texts exactly, so a new run's normalization is applied here.
    client_texts = [list(iter_texts([path], options, Normalization.LINES)) for path in files]
    for path, texts in zip(files, client_texts, strict=True):
        if not texts:
            raise InputError(f"source {path} has no valid record")
    client_texts = client_texts or generate_demo_corpus()
    view = _ProgressView(len(set().union(*client_texts)))
    console = Console(stderr=True)
    console.print(f"Starting 3 servers, a key service and {len(client_texts)} clients.", highlight=False)
    if not console.is_interactive:
        enable_progress_log()
    with Live(view, console=console, transient=True):
        summary = run_until_signalled(simulate_demo(client_texts, view.set_runner))
    if console.is_interactive:
        console.print("\n".join(summary.events), style="dim", highlight=False)
    report_summary(summary, as_json)


class _ProgressView:
    def __init__(self, distinct_record_count: int) -> None:
        self._distinct_record_count = distinct_record_count
        self._spinner = Spinner("dots", "starting the cluster; the first run also compiles its kernels")
        self._runner: ScheduleRunner | None = None

    def set_runner(self, runner: ScheduleRunner) -> None:
        self._runner = runner

    def __rich__(self) -> RenderableType:
        if self._runner is None or (status := self._runner.status) is None:
            return self._spinner
        done_count = status.done_tag_count or 0
        running_nodes = {process.node for process in status.processes if process.pid is not None}
        servers = Text("servers: ")
        for name in self._runner.schedule.get_server_names():
            is_up = name in running_nodes
            servers.append(f"{name} {'up' if is_up else 'down'}  ", style="green" if is_up else "red")
        return Group(
            ProgressBar(total=self._distinct_record_count, completed=done_count, width=60),
            Text(f"\n{done_count:,} of {self._distinct_record_count:,} distinct records done"),
            Text(f"{status.accepted_update_count or 0:,} updates accepted"),
            servers,
            Text("\n".join(self._runner.event_log[-_VISIBLE_EVENT_COUNT:]), style="dim"),
        )
