"""`bodega backup` and `bodega backups`."""

import asyncio

import click

from bodega.cli.operator_options import cluster_argument
from bodega.cli.options import json_option, print_json, print_progress
from bodega.cluster.backup.creation import create_backup
from bodega.cluster.backup.download import DEFAULT_SCAN_RATE
from bodega.cluster.backup.repository import BackupRepository
from bodega.cluster.backup.restore_point import RestorePoint
from bodega.cluster.backup.schedule import repeat_backup
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.run_records import RecordFile, add_record, read_records

_ROW_FORMAT = "{:>6}  {:<20}  {:<16}  {:>13}  {:>12}  {:>15}"
_KEEP_COUNT = click.IntRange(min=1)

backup_argument = click.argument(
    "repository",
    metavar="BACKUP",
    callback=lambda context, parameter, location: BackupRepository(location),
)


@click.command("backup")
@cluster_argument
@click.option(
    "--output",
    required=True,
    metavar="BACKUP",
    help="A directory, or an s3://, gs:// or az:// URL, for this run.",
)
@click.option("--keep", "keep_count", type=_KEEP_COUNT, help="Then keep only this many restore points.")
@click.option(
    "--interval-seconds",
    type=click.IntRange(min=1),
    help="Start a backup this often until interrupted, also after one has failed.",
)
@click.option(
    "--trust-earlier-files",
    is_flag=True,
    help="Check only the sizes of the earlier updates and tags, instead of reading 24 bytes per record. "
    "For a large backup in a bucket; run `bodega backups verify` regularly.",
)
@click.option(
    "--scan-rate",
    type=click.IntRange(min=10_000),
    default=DEFAULT_SCAN_RATE,
    show_default=True,
    help="Tags per second and server. A higher rate ends sooner, and takes more of the servers' CPU.",
)
@click.option(
    "--new-backup",
    "is_new_backup",
    is_flag=True,
    help="Begin again in a directory whose earlier backup you have moved or deleted.",
)
@json_option
def back_up_cluster(
    cluster: ClusterDirectory,
    output: str,
    keep_count: int | None,
    interval_seconds: int | None,
    trust_earlier_files: bool,
    scan_rate: int,
    is_new_backup: bool,
    as_json: bool,
) -> None:
    """Add a restore point of the running cluster to a backup, copying only what is new.

    A restore also needs the files of `bodega key export` and `bodega key export-authority`.
    """
    repository = BackupRepository(output)
    # A link on the backup's volume disappears with it, and the path then resolves to itself.
    known_locations = [
        *read_records(cluster, RecordFile.BACKUP_LOCATIONS),
        *read_records(cluster, RecordFile.BACKUP_LINKS),
    ]
    if not is_new_backup and repository.location in known_locations:
        repository.require_existing_backup()
    link_paths = repository.list_link_paths()

    async def run_backup() -> None:
        point = await create_backup(cluster, repository, keep_count, not trust_earlier_files, scan_rate)
        for path in link_paths:
            add_record(cluster, RecordFile.BACKUP_LINKS, path)
        if as_json:
            print_json(_describe_point(point))
        else:
            print_progress(f"Wrote {point.describe_cut()} to {repository.location}.")

    asyncio.run(repeat_backup(run_backup, interval_seconds) if interval_seconds else run_backup())


@click.group("backups")
def manage_backups() -> None:
    """List, verify or prune the restore points of a backup. No cluster is needed."""


@manage_backups.command("list")
@backup_argument
@json_option
def list_points(repository: BackupRepository, as_json: bool) -> None:
    """Print the restore points, oldest first."""
    rows = list(map(_describe_point, repository.iter_points()))
    if as_json:
        print_json(rows)
        return
    click.echo(_ROW_FORMAT.format("NUMBER", "TIME", "RUN", "MODEL VERSION", "UPDATES", "RECORDS"))
    for row in rows:
        click.echo(_ROW_FORMAT.format(*row.values()))


@manage_backups.command("verify")
@backup_argument
def verify_points(repository: BackupRepository) -> None:
    """Read every file of every restore point. Exit with 1 if one is damaged."""
    findings = repository.verify_points()
    for number, messages in findings.items():
        click.echo(f"Restore point {number}: {'; '.join(messages) or 'intact'}")
    if any(findings.values()):
        raise click.exceptions.Exit(1)


@manage_backups.command("prune")
@backup_argument
@click.option("--keep", "keep_count", type=_KEEP_COUNT, required=True, help="The number of restore points.")
def prune_points(repository: BackupRepository, keep_count: int) -> None:
    """Delete all but the newest restore points. It refuses if the newest is damaged."""
    repository.check_point(repository.read_newest_point())
    deleted_numbers = repository.prune_points(keep_count)
    print_progress(f"Deleted {len(deleted_numbers)} restore points.")


def _describe_point(point: RestorePoint) -> dict[str, int | str]:
    return {
        "number": point.number,
        "time": point.format_time(),
        "run_id": point.manifest.run_id,
        "model_version": point.model.version,
        "update_count": point.model.last_update_number,
        "record_count": point.record_count,
    }
