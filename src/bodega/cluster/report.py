"""The account of a run: what each member offered, and who trained it (docs/reports.md)."""

import csv
import enum
import io

import msgspec

from bodega.cluster.access.members import escape_name
from bodega.cluster.access.roster import Roster
from bodega.protocol.records.statement_messages import MemberAccount, RunAccounts
from bodega.protocol.run.manifest import RunManifest, WorkUnit

_FORMULA_PREFIXES = ("=", "+", "-", "@")


class StatementState(enum.StrEnum):
    STATED = "stated"
    WITHHELD = "withheld"
    MISSING = "missing"  # No client of the member has registered a whole source, or it is of release 0.6.0.


class MemberRow(msgspec.Struct, frozen=True):
    """Without a statement, only the ledger's own `trained_record_count` is known."""

    name: str
    number: int
    statement: StatementState
    trained_record_count: int
    offered_record_count: int | None = None  # The sum of the previous count and the next four.
    trained_by_others_record_count: int | None = None
    duplicate_record_count: int | None = None
    excluded_record_count: int | None = None
    open_record_count: int | None = None
    source_count: int | None = None
    statement_unix_time: int | None = None  # Of the oldest source.


class RunReport(msgspec.Struct, frozen=True):
    """A member without a statement counts as having offered what it trained."""

    run_id: str
    unit: str  # What the counts of records count: "records" or "passages".
    is_finished: bool
    update_count: int
    offered_record_count: int
    trained_record_count: int
    saved_record_count: int  # Offered copies that needed no training, because another copy was trained.
    excluded_record_count: int
    open_record_count: int  # A record counts once for each member that holds it.
    estimated_offered_token_count: int | None
    estimated_trained_token_count: int | None
    estimated_saved_token_count: int | None
    members: list[MemberRow]


def build_run_report(manifest: RunManifest, roster: Roster, accounts: RunAccounts) -> RunReport:
    names = {number: f"member {number}" for number in accounts.members}
    names |= {member.number: member.name for member in roster.members}
    rows = [
        _create_row(name, number, accounts.members.get(number, MemberAccount()))
        for number, name in sorted(names.items(), key=lambda item: item[::-1])
    ]
    trained_count = sum(row.trained_record_count for row in rows)
    offered_count = sum(row.offered_record_count or row.trained_record_count for row in rows)
    excluded_count = sum(row.excluded_record_count or 0 for row in rows)
    open_count = sum(row.open_record_count or 0 for row in rows)
    saved_count = offered_count - trained_count - excluded_count - open_count
    token_count = accounts.token_count if manifest.work_unit == WorkUnit.TOKENS else None

    def estimate_tokens(record_count: int) -> int | None:
        return round(record_count * token_count / trained_count) if token_count and trained_count else None

    return RunReport(
        manifest.run_id,
        "passages" if manifest.tags.has_passages else "records",
        accounts.is_finished,
        accounts.update_count,
        offered_count,
        trained_count,
        saved_count,
        excluded_count,
        open_count,
        estimate_tokens(offered_count),
        estimate_tokens(trained_count),
        estimate_tokens(saved_count),
        rows,
    )


def _create_row(name: str, number: int, account: MemberAccount) -> MemberRow:
    trained_count, skipped_count = account.trained_record_count, account.skipped_record_count
    if not account.source_count:
        state = StatementState.WITHHELD if account.is_withheld else StatementState.MISSING
        return MemberRow(name, number, state, trained_count)
    settled_count = trained_count + skipped_count + account.excluded_record_count
    offered_count = max(account.offered_record_count, settled_count)
    duplicate_count = min(account.duplicate_record_count, skipped_count)
    return MemberRow(
        name,
        number,
        StatementState.STATED,
        trained_count,
        offered_count,
        skipped_count - duplicate_count,
        duplicate_count,
        account.excluded_record_count,
        offered_count - settled_count,
        account.source_count,
        account.statement_time,
    )


def format_csv(report: RunReport) -> str:
    """Return one row per member. A name that a spreadsheet would run as a formula gets a leading `'`."""
    output = io.StringIO()
    writer = csv.writer(output, lineterminator="\n")
    writer.writerow(MemberRow.__struct_fields__)
    for row in report.members:
        name = escape_name(row.name)
        prefix = "'" if name.lstrip().startswith(_FORMULA_PREFIXES) else ""
        writer.writerow((prefix + name, *msgspec.structs.astuple(row)[1:]))
    return output.getvalue()


def list_totals(report: RunReport) -> list[tuple[str, int, int | None]]:
    """Return the label, the count of records and the estimated tokens of each total."""
    return [
        ("Offered", report.offered_record_count, report.estimated_offered_token_count),
        ("Trained", report.trained_record_count, report.estimated_trained_token_count),
        ("Saved", report.saved_record_count, report.estimated_saved_token_count),
        ("Excluded", report.excluded_record_count, None),
        ("Still open", report.open_record_count, None),
    ]


def describe_missing_statements(report: RunReport) -> list[str]:
    counts = {state: sum(row.statement == state for row in report.members) for state in StatementState}
    return [
        f"{counts[state]:,} of {len(report.members):,} members {text}, so only what they trained is counted."
        for state, text in [
            (StatementState.WITHHELD, "withhold their statements"),
            (StatementState.MISSING, "have made no statement"),
        ]
        if counts[state]
    ]
