"""`bodega settings`."""

import asyncio
from typing import get_type_hints

import click
import msgspec

from bodega.cli.operator_options import cluster_argument
from bodega.cli.options import json_option, print_json, print_progress
from bodega.cluster.directory import ClusterDirectory
from bodega.protocol.run.run_settings import (
    LIMIT_SECTIONS,
    SETTING_METADATA,
    ChangeRunSettings,
    RunSettings,
    get_initial_settings,
    validate_changes,
)
from bodega.protocol.timeouts import COMMAND_TIMEOUT_SECONDS
from bodega.transport.ordered_changes import send_change


def _format_option(name: str) -> str:
    return f"--{name.replace('_', '-')}"


_SETTING_OPTIONS: list[click.Parameter] = [
    click.Option([_format_option(name)], type=value_type, help=SETTING_METADATA[name].description)
    for name, value_type in get_type_hints(RunSettings).items()
]


@click.command("settings", params=_SETTING_OPTIONS)
@cluster_argument
@json_option
def change_settings(cluster: ClusterDirectory, as_json: bool, **options: float | None) -> None:
    """Print or change the settings of the running cluster.

    A longer timeout applies at once. A shorter one applies to the sessions that open later.
    A quota or limit replaces the value in each node's configuration, and 0 restores that value.
    """
    changes = {name: value for name, value in options.items() if value is not None}
    validate_changes(get_initial_settings(cluster.read_config().plan.manifest), changes)

    async def send_changes() -> RunSettings:
        async with cluster.connect_as_operator() as router:
            return await send_change(router, ChangeRunSettings(changes), COMMAND_TIMEOUT_SECONDS)

    cluster.check_started()
    settings = asyncio.run(send_changes())
    if changes:
        cluster.save_run_settings(settings)
        print_progress("Changed.")
    if changes.keys() & {"lease_seconds", "progress_timeout_seconds"}:
        print_progress("An open session keeps at least the timeouts that it was opened with.")
    if changes.get("max_evaluations_per_member"):
        print_progress(
            "A key node keeps its own quota if that is lower, unless it sets ledger_may_raise_quota."
        )
    if as_json:
        print_json(settings)
        return
    for name, value in msgspec.structs.asdict(settings).items():
        note = "  # Each node's configuration applies." if name in LIMIT_SECTIONS and not value else ""
        click.echo(f"{_format_option(name)} {value:.15g}{note}")
