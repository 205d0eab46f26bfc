"""`bodega bench`."""

import tomllib
from typing import Any

import click

from bodega.bench.crowd import CROWD_SHAPES
from bodega.bench.mirrors import MIRROR_LOADS
from bodega.bench.options import BenchOptions, ModelOptions, OutageOptions, parse_cpu_list
from bodega.bench.scenarios import SCENARIOS
from bodega.bench.slow_server import PATTERNS, SLOWDOWNS, VICTIMS
from bodega.cli.options import enable_progress_log, json_option, print_json
from bodega.cli.signals import run_until_signalled
from bodega.client.settings import ClientSettings
from bodega.protocol import limits
from bodega.protocol.config import convert_settings
from bodega.protocol.errors import BodegaError, InputError
from bodega.protocol.run.manifest import Aggregation

_DEFAULTS = BenchOptions()


def _parse_cpus(context: click.Context, parameter: click.Parameter, text: str | None) -> list[int] | None:
    return None if text is None else parse_cpu_list(text)


def parse_settings(
    context: click.Context, parameter: click.Parameter, lines: tuple[str, ...]
) -> dict[str, Any]:
    try:
        settings = tomllib.loads("\n".join(lines))
    except tomllib.TOMLDecodeError as error:
        raise InputError(f"--set expects SECTION.KEY=VALUE in TOML syntax: {error}") from error
    if not all(isinstance(section, dict) for section in settings.values()):
        raise InputError(f"--set expects SECTION.KEY=VALUE, not {list(lines)}")
    return settings


@click.command("bench", context_settings={"show_default": True})
@click.option("--scenario", type=click.Choice(list(SCENARIOS)), default="steady")
@click.option(
    "--claim-size",
    type=click.IntRange(1, limits.MAX_CLAIM_TAGS),
    default=_DEFAULTS.claim_size,
    help="Tags per claim.",
)
@click.option(
    "--update-size",
    type=click.IntRange(1, limits.MAX_UPDATE_RECORDS),
    default=_DEFAULTS.update_size,
    help="Records per update.",
)
@click.option(
    "--duplicate-fraction",
    "shared_fraction",
    type=click.FloatRange(0, 1),
    default=_DEFAULTS.shared_fraction,
    show_default="1/3",
    help="Fraction of the occurrences that are shared records.",
)
@click.option("--register", is_flag=True, help="Register every record before claiming it.")
@click.option(
    "--duration",
    "duration_seconds",
    type=click.FloatRange(0.1, 3600),
    default=_DEFAULTS.duration_seconds,
    help="Seconds of peak load.",
)
@click.option(
    "--sessions", "session_count", type=click.IntRange(1, 20_000), help="Default: the scenario's own."
)
@click.option("--shards", "shard_count", type=click.IntRange(1), help="Default: one per registry process.")
@click.option("--nodes", "server_count", type=click.IntRange(1), help="Default: 3, or 9 for failover.")
@click.option(
    "--zones",
    "zone_count",
    type=click.IntRange(1),
    help="Default: 1, or 3 for failover. With several, each node of the model scenario has an aggregator.",
)
@click.option("--server-cpus", callback=_parse_cpus, metavar="LIST", help="Pin the servers, for example 0-5.")
@click.option(
    "--client-cpus", callback=_parse_cpus, metavar="LIST", help="Run one load process per listed CPU."
)
@click.option(
    "--directory",
    type=click.Path(exists=True, file_okay=False),
    help="Where to create the temporary cluster.",
)
@click.option(
    "--set",
    "settings",
    multiple=True,
    callback=parse_settings,
    metavar="SECTION.KEY=VALUE",
    help="Override a server setting, or with the section `client` one of the contending clients.",
)
@click.option("--lease-seconds", type=click.FloatRange(2, 3600), default=_DEFAULTS.lease_seconds)
@click.option(
    "--preload",
    "preload_count",
    type=click.IntRange(0, 2**40),
    default=_DEFAULTS.preload_count,
    help="Tags that are done beforehand; 19 bytes of disk each, or 29 with --register.",
)
@click.option(
    "--preload-hit-fraction",
    type=click.FloatRange(0, 1),
    default=_DEFAULTS.preload_hit_fraction,
    help="Fraction of the occurrences that are preloaded tags. They count as duplicates.",
)
@click.option(
    "--crowd-shape",
    type=click.Choice(list(CROWD_SHAPES)),
    default=_DEFAULTS.crowd_shape,
    help="67 shards and 150,000 records per member, or 139 shards and 40,000.",
)
@click.option(
    "--mirror-load",
    type=click.Choice(list(MIRROR_LOADS)),
    default=_DEFAULTS.mirror_load,
    help="Mirrors: half of them die, a fast one returns to a slow one, one skips done records, or all wait.",
)
@click.option(
    "--records", "record_count", type=click.IntRange(1), help="Per member of the crowd. Default: the shape's."
)
@click.option(
    "--aggregation",
    type=click.Choice(Aggregation, case_sensitive=False),
    default=_DEFAULTS.aggregation,
    help="Of the crowd's run. Only with `sum` is the model checked too.",
)
@click.option(
    "--load-fraction",
    type=click.FloatRange(0, 1, min_open=True),
    default=_DEFAULTS.load_fraction,
    help="Failover: the share of the sustained peak rate during each fault.",
)
@click.option(
    "--parameters",
    "parameter_count",
    type=click.IntRange(1000),
    default=_DEFAULTS.model.parameter_count,
    help="Model: its size.",
)
@click.option(
    "--tensors", "tensor_count", type=click.IntRange(1), help="Model. Default: one per million parameters."
)
@click.option(
    "--active-members",
    "active_member_count",
    type=click.IntRange(1),
    default=_DEFAULTS.model.active_member_count,
    help="Model: the sessions that train. The others keep a task open, and so set the updates per round.",
)
@click.option(
    "--task-seconds",
    type=click.FloatRange(0, 3600),
    default=_DEFAULTS.model.task_seconds,
    help="Model: the median member's training time per task.",
)
@click.option(
    "--task-records", "task_record_count", type=click.IntRange(1), help="Model. Default: by the model's size."
)
@click.option(
    "--link",
    "link_megabits",
    type=click.FloatRange(0, min_open=True),
    nargs=2,
    metavar="UP DOWN",
    help="Model: each member's Mbit/s. Default: unlimited.",
)
@click.option(
    "--overlap-uploads", "overlaps_uploads", is_flag=True, help="Model: upload during the next task."
)
@click.option(
    "--auto-mark/--no-auto-mark",
    default=_DEFAULTS.model.auto_mark,
    help="Model: whether iter_batches marks the records. The PyTorch connector marks them itself.",
)
@click.option(
    "--rounds",
    "round_count",
    type=click.FloatRange(0),
    default=_DEFAULTS.model.round_count,
    help="Model: go on after --duration until there are this many updates per session.",
)
@click.option(
    "--survivors", "survivor_count", type=click.IntRange(1), help="Outage. Default: half of the sessions."
)
@click.option(
    "--waiting-records",
    "waiting_record_count",
    type=click.IntRange(1),
    default=_DEFAULTS.outage.waiting_record_count,
    help="Outage: those of a victim's --records (15,000) that survivors have queued.",
)
@click.option(
    "--live-holders",
    "live_holder_count",
    type=click.IntRange(1),
    default=_DEFAULTS.outage.live_holder_count,
    help="Outage: the survivors that have each waiting record.",
)
@click.option(
    "--dead-holders",
    "dead_holder_count",
    type=click.IntRange(1),
    default=_DEFAULTS.outage.dead_holder_count,
    help="Outage: the victims that have each shared record.",
)
@click.option(
    "--kill-server", "kills_server", is_flag=True, help="Outage: kill a server at the first expiry."
)
@click.option(
    "--case",
    "cases",
    multiple=True,
    metavar="SLOWDOWN[:VICTIM[:PATTERN]]",
    help=f"Slow server: {', '.join(SLOWDOWNS)}; {', '.join(VICTIMS)}; {', '.join(PATTERNS)}. Each lasts for "
    "--duration. The scenario needs root.",
)
@click.option(
    "--name-prefix", default=_DEFAULTS.name_prefix, help="Slow server: of its network namespaces and cgroups."
)
@click.option("--seed", type=click.IntRange(0), default=_DEFAULTS.seed)
@json_option
def run_benchmark(scenario: str, as_json: bool, **options: Any) -> None:
    """Measure a temporary cluster under pre-tagged load, and check every answer."""
    if options["aggregation"] != Aggregation.SUM and scenario != "crowd":
        raise InputError(f"--aggregation {options['aggregation']} needs --scenario crowd, not {scenario}")
    enable_progress_log()
    options["client"] = convert_settings(
        options["settings"].pop("client", {}), ClientSettings, "--set client"
    )
    options["model"] = ModelOptions(**{name: options.pop(name) for name in ModelOptions.__struct_fields__})
    options["outage"] = OutageOptions(**{name: options.pop(name) for name in OutageOptions.__struct_fields__})
    figures = run_until_signalled(SCENARIOS[scenario](BenchOptions(**options)))
    if as_json:
        print_json({"scenario": scenario, **figures})
    else:
        for name, value in figures.items():
            click.echo(f"{name:<44}{_format_figure(value)}")
    if figures["violation_count"]:
        raise BodegaError(f"the check found {figures['violation_count']} violations")


def _format_figure(value: object) -> str:
    if isinstance(value, int | float):
        return f"{value:,.0f}" if isinstance(value, int) or value >= 1000 else f"{value:,.3f}"
    return str(value or "none")
