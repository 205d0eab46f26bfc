"""`bodega audit`."""

import click

from bodega.cli.operator_options import cluster_argument
from bodega.cli.options import json_option, print_json
from bodega.cli.signals import run_until_signalled
from bodega.cluster.audit.checks import audit_cluster
from bodega.cluster.directory import ClusterDirectory

_MAX_PRINTED_FINDING_COUNT = 50


@click.command("audit")
@cluster_argument
@json_option
def run_audit(cluster: ClusterDirectory, as_json: bool) -> None:
    """Check that replicas agree, and that done tags, accepted updates and model versions match.

    It reads every replica whole. A stopped cluster on this host is audited on a temporary copy of its data.
    """
    report = run_until_signalled(audit_cluster(cluster))
    if as_json:
        print_json(report)
    else:
        click.echo(
            f"Checked {report.replica_count:,} replicas, {report.done_tag_count:,} done tags, "
            f"{report.exclusion_count:,} exclusions, "
            f"{report.accepted_update_count:,} accepted updates and "
            f"{report.model_version_count:,} model versions."
        )
        for label, lines in (("Note", report.notes), ("Finding", report.findings)):
            for line in lines[:_MAX_PRINTED_FINDING_COUNT]:
                click.echo(f"{label}: {line}")
        click.echo(
            "The audit passed." if report.passed else f"The audit failed. Findings: {len(report.findings)}."
        )
    if not report.passed:
        raise SystemExit(1)
