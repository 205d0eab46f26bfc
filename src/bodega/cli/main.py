"""The entry point: loads one command's module on demand and maps errors to exit codes."""

import json
import pkgutil
from typing import Any, cast

import click

from bodega.protocol.errors import BodegaError, InputError

_COMMANDS = {
    "demo": "bodega.cli.demo:run_demo",
    "init": "bodega.cli.init:init_cluster",
    "up": "bodega.cli.lifecycle:start_cluster",
    "down": "bodega.cli.lifecycle:stop_cluster",
    "serve": "bodega.cli.lifecycle:serve_node",
    "status": "bodega.cli.status:show_status",
    "dashboard": "bodega.cli.dashboard:show_dashboard",
    "member": "bodega.cli.member:manage_members",
    "key": "bodega.cli.key:manage_keys",
    "node": "bodega.cli.node:manage_nodes",
    "audit": "bodega.cli.audit:run_audit",
    "model": "bodega.cli.model:manage_models",
    "bench": "bodega.cli.bench:run_benchmark",
    "train": "bodega.cli.train:train_records",
    "overlap": "bodega.cli.overlap:report_overlap",
    "lookup": "bodega.cli.lookup:look_up_records",
    "simulate": "bodega.cli.simulate:run_simulation",
    "workload": "bodega.cli.simulate:write_workload",
    "simulate-seeds": "bodega.cli.seeds:run_seeds",
    "check": "bodega.cli.simulate:check_history_file",
}


class _LazyGroup(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return sorted(_COMMANDS)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in _COMMANDS:
            return None
        return cast(click.Command, pkgutil.resolve_name(_COMMANDS[cmd_name]))

    def invoke(self, ctx: click.Context) -> Any:
        as_json = "--json" in ctx.args  # The subcommand's own parser may fail before it reads the flag.
        try:
            return super().invoke(ctx)
        except (click.exceptions.Exit, click.Abort):
            raise
        except Exception as error:
            if as_json:
                message = error.format_message() if isinstance(error, click.ClickException) else str(error)
                click.echo(json.dumps({"error": message, "error_type": type(error).__name__}))
            if not isinstance(error, BodegaError | OSError):
                raise
            failure = click.ClickException(str(error))
            failure.exit_code = 2 if isinstance(error, InputError) else 1  # type: ignore[misc]
            raise failure from error


@click.group(name="bodega", cls=_LazyGroup)
@click.version_option(package_name="bodega-registry")
def main() -> None:
    """Train one model across many members so that each distinct record enters it exactly once."""
