"""`bodega report` and `bodega finish`."""

import asyncio
import datetime
from pathlib import Path

import click

from bodega.cli.operator_options import cluster_argument
from bodega.cli.options import PATH, enable_progress_log, json_option, print_json, print_progress
from bodega.cli.recipes import base_model_option, require_huggingface_extra
from bodega.client.models.model_export import ExportedModel, export_model
from bodega.client.recipe import find_pinned_recipe
from bodega.cluster.access.members import escape_name
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.final_model import prepare_output_directory, write_model_card, write_report
from bodega.cluster.health.history_check import check_ledger_history
from bodega.cluster.report import RunReport, describe_missing_statements, format_csv, list_totals
from bodega.cluster.run_control import DEFAULT_FINISH_TIMEOUT_SECONDS, RunControl
from bodega.migrations.cluster.initial_version import check_initial_version
from bodega.protocol.errors import InputError

_ROW_FORMAT = "{:>14} {:>14} {:>14} {:>12} {:>10} {:>14}  {:<20}  {}"
_HEADINGS = ("OFFERED", "TRAINED BY IT", "BY OTHERS", "DUPLICATES", "EXCLUDED", "OPEN", "STATEMENT", "MEMBER")


@click.command("report")
@cluster_argument
@json_option
@click.option("--csv", "as_csv", is_flag=True, help="Print the members' rows as CSV.")
def show_report(cluster: ClusterDirectory, as_json: bool, as_csv: bool) -> None:
    """Print how many records were offered, trained and saved, in total and for each member."""
    if as_json and as_csv:
        raise InputError("pass either --json or --csv")
    report = RunControl(cluster).fetch_report()
    if as_json:
        print_json(report)
    elif as_csv:
        click.echo(format_csv(report), nl=False)
    else:
        click.echo("\n".join([*_format_totals(report), "", *_format_members(report)]))


@click.command("finish")
@cluster_argument
@click.option(
    "--output", "output_directory", required=True, type=PATH, metavar="DIRECTORY", help="New or empty."
)
@click.option(
    "--timeout",
    "--timeout-seconds",
    "timeout_seconds",
    type=click.FloatRange(min=0),
    default=DEFAULT_FINISH_TIMEOUT_SECONDS,
    show_default=True,
    metavar="SECONDS",
    help="How long running tasks may take to be submitted.",
)
@base_model_option
@json_option
def finish_run(
    cluster: ClusterDirectory,
    output_directory: Path,
    timeout_seconds: float,
    base_model_path: Path | None,
    as_json: bool,
) -> None:
    """End the members' training, and write the final model, a model card and the report.

    It can be repeated. The cluster goes on serving exclusions, attestations and backups, and `bodega resume`
    reopens the run.
    """
    enable_progress_log()
    manifest, tokenizer = cluster.read_config().plan.manifest, None
    if find_pinned_recipe(manifest.model_metadata):
        with require_huggingface_extra():
            from bodega.integrations.recipes.loading import load_pinned_tokenizer

        tokenizer = load_pinned_tokenizer(manifest.model_metadata, base_model_path)
    elif base_model_path:
        raise click.UsageError("--base-model applies only to a run that has a recipe")
    cluster.check_started()
    asyncio.run(check_ledger_history(cluster))
    model_path = prepare_output_directory(output_directory, manifest)

    async def export_final_model() -> ExportedModel:
        async with cluster.connect_as_operator() as router:
            await check_initial_version(cluster, router)
            return await export_model(router, model_path, manifest.model_metadata)

    control = RunControl(cluster)
    control.finish_run(timeout_seconds)
    write_report(output_directory, report := control.fetch_report())
    model = asyncio.run(export_final_model())
    if tokenizer is not None:
        tokenizer.save_pretrained(output_directory)
    write_model_card(output_directory, manifest, report, model)
    print_progress(f"The run is finished. {output_directory} has version {model.version} and the report.")
    if as_json:
        print_json(report)
    else:
        click.echo("\n".join(_format_totals(report)))


def _format_totals(report: RunReport) -> list[str]:
    lines = [
        f"{label:<11}{count:>16,} {report.unit}" + ("" if tokens is None else f", about {tokens:,} tokens")
        for label, count, tokens in list_totals(report)
    ]
    return lines + describe_missing_statements(report)


def _format_members(report: RunReport) -> list[str]:
    lines = [_ROW_FORMAT.format(*_HEADINGS)]
    for row in report.members:
        counts = (
            row.offered_record_count,
            row.trained_record_count,
            row.trained_by_others_record_count,
            row.duplicate_record_count,
            row.excluded_record_count,
            row.open_record_count,
        )
        date = row.statement_unix_time and datetime.datetime.fromtimestamp(
            row.statement_unix_time, datetime.UTC
        ).strftime("%Y-%m-%d %H:%M UTC")
        texts = ("-" if count is None else f"{count:,}" for count in counts)
        lines.append(_ROW_FORMAT.format(*texts, date or row.statement, escape_name(row.name)))
    return lines
