"""The entry point: loads one command's module on demand and maps errors to exit codes."""

import json
import os
import pkgutil
from typing import Any, cast

import click

from bodega.protocol.errors import BodegaError, InputError
from bodega.protocol.versions import RELEASE

# Name -> (function under bodega.cli, summary). The summaries let --help import no command.
_COMMANDS = {
    "demo": ("demo:run_demo", "Run the main job on a temporary cluster, with faults."),
    "init": ("init:init_cluster", "Write a cluster's configuration and keys."),
    "up": ("lifecycle:start_cluster", "Start every local process that is not running."),
    "down": ("lifecycle:stop_cluster", "Stop every local process."),
    "upgrade": ("lifecycle:upgrade_cluster", "Finalize an upgrade of the servers."),
    "feature": ("feature:manage_features", "Require features of the members' clients."),
    "serve": ("lifecycle:serve_node", "Run one machine's share of the cluster."),
    "migrate": ("migrate:migrate_data", "Convert a stopped run of an earlier release."),
    "status": ("status:show_status", "Print health and progress."),
    "curves": ("steering:show_curves", "Print or export the losses and the throughput."),
    "schedule": ("steering:change_schedule", "Print or change the learning-rate schedule."),
    "pause": ("steering:pause_run", "Stop training after the work in flight."),
    "resume": ("steering:resume_run", "End a pause."),
    "report": ("report:show_report", "Print the records offered, trained and saved."),
    "finish": ("report:finish_run", "End the run, and write its model and report."),
    "settings": ("settings:change_settings", "Print or change timeouts, quotas and limits."),
    "dashboard": ("dashboard:show_dashboard", "Serve a read-only page about the run."),
    "monitoring": ("monitoring:manage_monitoring", "Let one Prometheus scrape every process."),
    "member": ("member:manage_members", "Admit, list and revoke members."),
    "operator": ("operator:manage_operators", "Manage named operators, and print who changed what."),
    "key": ("key:manage_keys", "Export or install keys, and approve members."),
    "backup": ("backup:back_up_cluster", "Save a restore point of the running cluster."),
    "backups": ("backup:manage_backups", "List, verify or prune restore points."),
    "restore": ("restore:restore_backup", "Create a cluster from a restore point."),
    "node": ("node:manage_nodes", "Change the machines of a running cluster."),
    "audit": ("audit:run_audit", "Check that the stored state is consistent."),
    "model": ("model:manage_models", "Read the trained model."),
    "bench": ("bench:run_benchmark", "Measure a temporary cluster under load."),
    "enroll": ("enroll:enroll_member", "Create a member's credentials from a token."),
    "refresh": ("enroll:refresh_credentials", "Point credentials at the cluster's current run."),
    "replace-key": ("enroll:replace_key", "Replace a member's leaked private key."),
    "fingerprint": ("enroll:print_fingerprint", "Print a member's key for the key operator's approval."),
    "train": ("train:train_records", "Train the records that no member has trained."),
    "evaluate": ("evaluate:evaluate_versions", "Score the model on held-out records."),
    "doctor": ("doctor:check_member", "Check that this member's machine can train."),
    "extract": ("extract:extract_text", "Convert TEI, ALTO and EPUB files to JSON Lines."),
    "tag": ("tag:tag_records", "Tag records ahead of training."),
    "overlap": ("overlap:report_overlap", "Count unique, shared and done records."),
    "exclude": ("exclude:exclude_records", "Keep records out of every member's training."),
    "exclusions": ("exclusions:manage_exclusions", "Permit, list and lift members' exclusions."),
    "attest": ("attest:attest_records", "Get a signed list of a model version's records."),
    "attestation": ("attest:manage_attestations", "Verify or permit an attestation."),
    "lookup": ("lookup:look_up_records", "Tell whether a record has been trained."),
    "simulate": ("simulate:run_simulation", "Run a workload and check every promise."),
    "workload": ("simulate:write_workload", "Generate a workload for simulate."),
    "simulate-seeds": ("seeds:run_seeds", "Run the deterministic simulator."),
    "check": ("simulate:check_history_file", "Check a recorded history."),
}


class _LazyGroup(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return sorted(_COMMANDS)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in _COMMANDS:
            return None
        return cast(click.Command, pkgutil.resolve_name(f"bodega.cli.{_COMMANDS[cmd_name][0]}"))

    def format_commands(self, ctx: click.Context, formatter: click.HelpFormatter) -> None:
        with formatter.section("Commands"):
            formatter.write_dl([(name, summary) for name, (_, summary) in _COMMANDS.items()])

    def invoke(self, ctx: click.Context) -> Any:
        as_json = "--json" in ctx.args  # The subcommand's own parser may fail before it reads the flag.
        if not any(argument.startswith("--trainer") for argument in ctx.args):
            # Only a user's trainer needs BLAS, whose threads spin on every core while NumPy is imported.
            os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
        try:
            return super().invoke(ctx)
        except (click.exceptions.Exit, click.Abort, BrokenPipeError):  # Click ends quietly after the last.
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
@click.version_option(RELEASE)
def main() -> None:
    """Train one model across many members so that each distinct record enters it exactly once."""
