"""`bodega member`."""

import asyncio
import contextlib
import shlex
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

import click

from bodega.cli.operator_options import check_current_run, cluster_argument, this_run_only_option
from bodega.cli.options import PATH, json_option, output_option, print_json, print_progress
from bodega.client.sources.byte_order_marks import BYTE_ORDER_MARK, describe_inner_mark
from bodega.cluster.access import invitations, operators, revocation
from bodega.cluster.access.members import escape_name, fetch_member_reports
from bodega.cluster.access.roster_exchange import (
    LEDGER_TIMEOUT_SECONDS,
    LEDGER_UNAVAILABLE_ERRORS,
    exchange_roster,
    get_tolerated_errors,
)
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.exclusions.initial_quotas import deliver_initial_quotas, save_initial_quota
from bodega.cluster.exclusions.policies import set_member_quota
from bodega.cluster.health.history_check import check_ledger_history
from bodega.cluster.run_records import RecordFile, read_records
from bodega.cluster.temporary_ledger import has_never_started, run_ledger_if_stopped
from bodega.protocol.config import Credentials
from bodega.protocol.errors import ConflictError, InputError
from bodega.protocol.records.exclusions import DEFAULT_EXCLUSION_QUOTA, MAX_EXCLUSION_QUOTA
from bodega.protocol.revocations import normalize_member_name
from bodega.runtime.config_file import read_config_file
from bodega.transport.member_issuer import TOKEN_VALIDITY, check_token_support

_ADMISSION_TIMEOUT_SECONDS = 2.0  # Members may be added before the first start, so the wait is short.
_ROW_FORMAT = "{:>12}  {:<15}  {:<8}  {:>13}  {:>9}  {:>7}  {:>11}  {:<16}  {}"


@click.group("member")
def manage_members() -> None:
    """Admit, list and revoke members."""


@contextlib.contextmanager
def _exchange_roster_if_serving(
    cluster: ClusterDirectory, output_path: Path, checked_names: Sequence[str] = ()
) -> Iterator[None]:
    """Learn the ledger's members before the block writes `output_path`, and then give it the new ones.

    Without the ledger, refuse `checked_names` if their keys may have been revoked there.
    """
    operators.check_output_path(output_path)
    if has_never_started(cluster):
        yield
        return
    with run_ledger_if_stopped(cluster) as problem:
        needs_ledger = bool(checked_names) and _may_lack_revocations(cluster, checked_names)
        is_optional = cluster.is_directory and not needs_ledger
        timeout_seconds = _ADMISSION_TIMEOUT_SECONDS if is_optional else revocation.OUTAGE_TIMEOUT_SECONDS
        try:
            if not problem:
                asyncio.run(exchange_roster(cluster, timeout_seconds))
        except get_tolerated_errors(cluster):
            problem = "does not answer"
        if problem and needs_ledger:
            raise InputError(
                f"the ledger {problem}, and a new key would be refused if a named operator or another copy "
                "of this directory has reissued or revoked its name; nothing was written. Repeat this "
                "command while the cluster serves, or pass --trust-members-file if none has"
            )
        yield
        if not problem:
            try:
                asyncio.run(exchange_roster(cluster, timeout_seconds))
            except LEDGER_UNAVAILABLE_ERRORS as error:
                print_progress(
                    f"{output_path} is valid, but `bodega member list` may lack it until it is used: {error}"
                )
        elif cluster.read_roster().access.operators:
            with contextlib.suppress(
                InputError
            ):  # The block has succeeded, and the files may be unused copies.
                revocation.write_roster_to_nodes(cluster)


def _may_lack_revocations(cluster: ClusterDirectory, names: Sequence[str]) -> bool:
    """A cluster that this directory has never read may not have started, and must take new members."""
    roster = cluster.read_roster()
    listed_names = {normalize_member_name(member.name) for member in roster.members}
    return bool(read_records(cluster, RecordFile.SERVED_RUNS)) or (
        not all(record.is_read_only for record in roster.access.operators)
        and not listed_names.isdisjoint(map(normalize_member_name, names))
    )


_trust_members_file_option = click.option(
    "--trust-members-file",
    is_flag=True,
    help="If the ledger does not answer, confirm that only this directory has reissued or revoked the name.",
)
_may_exclude_option = click.option(
    "--may-exclude", is_flag=True, help="Permit `bodega exclude`, which keeps records out of all training."
)
_exclusion_quota_option = click.option(
    "--exclusion-quota",
    type=click.IntRange(1, MAX_EXCLUSION_QUOTA),
    help=f"In distinct records, with --may-exclude.  [default: {DEFAULT_EXCLUSION_QUOTA:,}]",
)


@contextlib.contextmanager
def _permit_exclusions(
    cluster: ClusterDirectory, names: list[str], may_exclude: bool, quota: int | None
) -> Iterator[None]:
    """With `may_exclude`, give the quota to the members that the block adds."""
    if not may_exclude:
        if quota is not None:
            raise InputError("--exclusion-quota has no effect without --may-exclude")
        yield
        return
    if not cluster.is_directory:
        yield
        for name in names:
            asyncio.run(set_member_quota(cluster, name, quota, is_initial=True))
        return
    yield
    save_initial_quota(cluster, names, quota or DEFAULT_EXCLUSION_QUOTA)
    try:
        asyncio.run(deliver_initial_quotas(cluster, LEDGER_TIMEOUT_SECONDS))
    except LEDGER_UNAVAILABLE_ERRORS:
        print_progress(
            "The ledger does not answer. --may-exclude takes effect with the next `bodega up` of a cluster "
            "on this host. For any other, run `bodega exclusions allow` once the cluster serves."
        )


@manage_members.command("add")
@cluster_argument
@click.argument("name")
@output_option
@_may_exclude_option
@_exclusion_quota_option
@_trust_members_file_option
def add_member(
    cluster: ClusterDirectory,
    name: str,
    output_path: Path,
    may_exclude: bool,
    exclusion_quota: int | None,
    trust_members_file: bool,
) -> None:
    """Write the credentials file of a new member. The cluster need not have started."""
    with (
        _exchange_roster_if_serving(cluster, output_path, [] if trust_members_file else [name]),
        _permit_exclusions(cluster, [name], may_exclude, exclusion_quota),
    ):
        cluster.add_member(name, output_path)
    print_progress(f"Wrote {output_path}. It holds a private key: send it to the member securely.")


@manage_members.command("invite")
@cluster_argument
@click.argument("names", metavar="[NAME]...", nargs=-1)
@click.option(
    "--names-file", "names_path", type=PATH, metavar="FILE", help="UTF-8 text with one name per line."
)
@output_option
@_may_exclude_option
@_exclusion_quota_option
@_trust_members_file_option
def invite_members(
    cluster: ClusterDirectory,
    names: tuple[str, ...],
    names_path: Path | None,
    output_path: Path,
    may_exclude: bool,
    exclusion_quota: int | None,
    trust_members_file: bool,
) -> None:
    """Add members, and write a CSV file with a single-use token for each one's `bodega enroll`."""
    try:
        lines = names_path.read_text(encoding="utf-8-sig").split("\n") if names_path else []
    except (OSError, UnicodeDecodeError) as error:
        raise InputError(f"cannot read {names_path} as UTF-8 text: {error}") from error
    lines = [line.strip().strip(BYTE_ORDER_MARK).strip() for line in lines]
    for line_number, line in enumerate(lines, 1):
        if BYTE_ORDER_MARK in line:
            raise InputError(f"{names_path}:{line_number}: {describe_inner_mark(None)}")
    all_names = [*names, *filter(None, lines)]
    if not all_names:
        raise InputError("give at least one NAME, or a --names-file with one")
    with (
        _exchange_roster_if_serving(cluster, output_path, [] if trust_members_file else all_names),
        _permit_exclusions(cluster, all_names, may_exclude, exclusion_quota),
    ):
        invitations.invite_members(cluster, all_names, output_path)
    print_progress(
        f"Wrote {len(all_names):,} tokens to {output_path}. "
        f"Each works once, within {TOKEN_VALIDITY.days} days."
    )


@manage_members.command("renew")
@cluster_argument
@click.argument("name")
@output_option
@_trust_members_file_option
def renew_member(cluster: ClusterDirectory, name: str, output_path: Path, trust_members_file: bool) -> None:
    """Write credentials with a new certificate and the current addresses. The old ones stay valid."""
    with _exchange_roster_if_serving(cluster, output_path, [] if trust_members_file else [name]):
        cluster.renew_member(name, output_path)
    print_progress(f"Wrote {output_path}.")


@manage_members.command("reissue")
@cluster_argument
@click.argument("name")
@click.option(
    "--token", "as_token", is_flag=True, help="Write a token, as `invite` does, instead of credentials."
)
@output_option
@this_run_only_option
def reissue_member(
    cluster: ClusterDirectory, name: str, as_token: bool, output_path: Path, this_run_only: bool
) -> None:
    """Refuse every key and token that NAME has had, and write new credentials or a new token.

    The member keeps its number, totals and quota. Use it after a leak, or for a lost or expired token.
    """
    operators.check_output_path(output_path)
    if as_token:
        check_token_support(cluster.read_config().authority)
    asyncio.run(operators.revoke_member_keys(cluster, name))
    check_current_run(cluster, this_run_only, requires_ledger=True)
    asyncio.run(check_ledger_history(cluster))
    with _exchange_roster_if_serving(cluster, output_path):
        if as_token:
            with cluster.lock_files():
                invitations.write_tokens(cluster, [cluster.get_member(name)], output_path)
        else:
            cluster.renew_member(name, output_path)
    print_progress(f"Wrote {output_path}. The earlier keys and tokens of {name!r} are refused.")


@manage_members.command("revoke")
@cluster_argument
@click.argument("name", required=False)
@click.option(
    "--resend", is_flag=True, help="Instead of NAME: send the ledger the revocations that it lacks."
)
@click.option(
    "--credentials",
    "credentials_path",
    type=PATH,
    metavar="FILE",
    help="Instead of NAME: the member with this file, which an old members.toml may lack.",
)
@click.option(
    "--unlisted", "is_unlisted", is_flag=True, help="Accept a NAME that `bodega member list` does not show."
)
@this_run_only_option
def revoke_member(
    cluster: ClusterDirectory,
    name: str | None,
    resend: bool,
    credentials_path: Path | None,
    is_unlisted: bool,
    this_run_only: bool,
) -> None:
    """Refuse every certificate issued for NAME so far, on open connections too. Its accepted updates stay."""
    if resend + (name is not None) + (credentials_path is not None) != 1:
        raise click.UsageError("give one of NAME, --credentials and --resend")
    if credentials_path is not None:
        credentials = read_config_file(credentials_path, Credentials)
        revocation.record_credentials_revocation(cluster, credentials)
        subject = credentials.name
    elif subject := name or "":
        revocation.record_revocation(cluster, subject, is_unlisted)
    if has_never_started(cluster) and not resend:  # Its ledger starts with the nodes' revocations.
        if name is not None:
            revocation.check_member_listed(cluster, name)
        is_complete = revocation.revoke_without_ledger(cluster, name)
        check_current_run(cluster, this_run_only)
        if not is_complete:
            raise revocation.create_undelivered_error(cluster, "has never started")
    else:
        was_stopped = cluster.is_idle(cluster.read_topology())
        with run_ledger_if_stopped(cluster) as problem:
            if problem:
                revocation.revoke_without_ledger(cluster, name)
                check_current_run(cluster, this_run_only)
                raise revocation.create_undelivered_error(cluster, problem)
            asyncio.run(revocation.commit_revocation(cluster, name))
            if was_stopped:  # A key service or gateway may serve before the ledger does.
                revocation.revoke_without_ledger(cluster, None)
            check_current_run(cluster, this_run_only, requires_ledger=True)
            _check_revocation_delivery(cluster)
    print_progress("The ledger has every revocation." if resend else f"Revoked {subject!r}.")


def _check_revocation_delivery(cluster: ClusterDirectory) -> None:
    """Call after the delivery, which the check must neither delay nor prevent."""
    try:
        asyncio.run(check_ledger_history(cluster))
    except ConflictError as error:
        raise ConflictError(
            f"the revocation is recorded but may not be in effect ({error}); "
            f"run `bodega member revoke {shlex.quote(str(cluster.path))} --resend` once that is resolved"
        ) from error


@manage_members.command("list")
@cluster_argument
@json_option
def list_members(cluster: ClusterDirectory, as_json: bool) -> None:
    """Print each member's state and totals. The totals need the ledger, and are otherwise unknown."""
    asyncio.run(check_ledger_history(cluster))
    reports = asyncio.run(fetch_member_reports(cluster))
    if as_json:
        print_json(reports)
        return
    click.echo(
        _ROW_FORMAT.format(
            "NUMBER", "STATE", "TOKEN", "RECORDS", "UPDATES", "REFUSED", "LEASES LOST", "LAST SEEN", "NAME"
        )
    )
    for report in reports:
        counts = (
            report.trained_record_count,
            report.update_count,
            report.refused_update_count,
            report.lost_lease_count,
        )
        seen_time = report.last_seen_time
        click.echo(
            _ROW_FORMAT.format(
                report.number,
                report.state,
                report.token or "-",
                *("unknown" if count is None else f"{count:,}" for count in counts),
                time.strftime("%Y-%m-%d %H:%M", time.localtime(seen_time)) if seen_time else "-",
                escape_name(report.name),
            )
        )
