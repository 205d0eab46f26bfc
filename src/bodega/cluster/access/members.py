"""Each member's totals and state, from members.toml and the ledger."""

import contextlib
import enum
import time
import unicodedata

import msgspec

from bodega.cluster.access.roster import Roster
from bodega.cluster.access.roster_exchange import (
    LEDGER_TIMEOUT_SECONDS,
    fetch_ledger_roster,
    get_tolerated_errors,
)
from bodega.cluster.directory import ClusterDirectory
from bodega.protocol.errors import InputError
from bodega.protocol.ledger_messages import GetLedgerSummary, LedgerSummary
from bodega.protocol.records.contributions import MemberTotals
from bodega.protocol.revocations import is_key_revoked


class MemberState(enum.StrEnum):
    CONNECTED = "connected"  # It has an open session.
    DISCONNECTED = "disconnected"  # It has finished, stopped or crashed.
    NEVER_TRAINED = "never trained"  # It has opened no session, which exclusions and evaluations do not need.
    REVOKED = "revoked"
    UNKNOWN = "unknown"


class TokenState(enum.StrEnum):
    UNUSED = "unused"
    EXPIRED = "expired"  # Unused, and too old or from an earlier run.
    ENROLLED = "enrolled"


class MemberReport(msgspec.Struct):
    """The totals are None if the ledger did not answer."""

    number: int
    name: str
    revoked: bool
    state: MemberState
    trained_record_count: int | None = None
    update_count: int | None = None
    refused_update_count: int | None = None
    clipped_update_count: int | None = None  # By release 0.2.0.
    lost_lease_count: int | None = None
    last_seen_time: int | None = None  # Unix time; also None if it was never seen.
    norm_ratio: float | None = None  # Its largest norm over the others' median; also None below 4.
    token: TokenState | None = None  # Also None if the operator has issued its credentials.


async def fetch_member_reports(cluster: ClusterDirectory) -> list[MemberReport]:
    try:
        cluster.check_started()
        async with cluster.connect_as_operator() as router:
            revocation_ids, names, access, _ = await fetch_ledger_roster(router)
            summary = await router.call_leader(GetLedgerSummary(), LEDGER_TIMEOUT_SECONDS)
    except get_tolerated_errors(cluster):
        return build_member_reports(cluster.read_roster(), None)
    names = summary.get_member_names() | (names or {})
    with contextlib.suppress(InputError):  # A report also works on a read-only copy of the directory.
        cluster.merge_roster(names, revocation_ids)
    roster = (
        cluster.read_roster()
        .merge_members(names, revocation_ids)
        .merge_access(access, summary.enrolled_members)
    )
    token_states = dict.fromkeys(summary.enrolled_members, TokenState.ENROLLED)
    token_states |= _list_token_states(roster, cluster.read_config().plan.manifest.run_id)
    reports = build_member_reports(roster, summary)
    for report in reports:
        report.token = token_states.get(report.number)
    return reports


def _list_token_states(roster: Roster, run_id: str) -> dict[int, TokenState]:
    states, revocation_ids = {}, set(roster.revoked_name_ids)
    for token in roster.access.tokens:
        if token.is_used:
            states[token.member_number] = TokenState.ENROLLED
        elif not is_key_revoked(token.peer, revocation_ids):
            is_valid = token.run_id == run_id and token.expiry_unix_time > time.time()
            states[token.member_number] = TokenState.UNUSED if is_valid else TokenState.EXPIRED
    return states


def build_member_reports(roster: Roster, summary: LedgerSummary | None) -> list[MemberReport]:
    """Also report the members that only the ledger knows, as after the restore of an old members.toml."""
    if summary is None:
        return [
            MemberReport(
                m.number, m.name, m.revoked, MemberState.REVOKED if m.revoked else MemberState.UNKNOWN
            )
            for m in roster.members
        ]
    connected_numbers = {session.member_number for session in summary.sessions}
    reports = []
    for member in roster.merge_members(summary.get_member_names()).members:
        number = member.number
        if member.revoked:
            state = MemberState.REVOKED
        elif number in connected_numbers:
            state = MemberState.CONNECTED
        else:
            state = MemberState.DISCONNECTED if number in summary.members else MemberState.NEVER_TRAINED
        totals = summary.members.get(number) or MemberTotals()
        reports.append(
            MemberReport(
                number,
                member.name,
                member.revoked,
                state,
                trained_record_count=totals.record_count,
                update_count=totals.update_count,
                refused_update_count=totals.refused_update_count,
                clipped_update_count=totals.clipped_update_count,
                lost_lease_count=totals.lost_lease_count,
                last_seen_time=totals.last_seen_time or None,
                norm_ratio=summary.norm_ratios.get(number),
            )
        )
    return reports


def escape_name(name: str) -> str:
    """Spell out the characters that are invisible or that reorder text, so that no name imitates another."""

    def escape_character(character: str) -> str:
        is_filler = unicodedata.name(character, "").endswith(("FILLER", "BLANK", "GRAPHEME JOINER"))
        return character if character.isprintable() and not is_filler else f"<U+{ord(character):04X}>"

    return name if name.isascii() and name.isprintable() else "".join(map(escape_character, name))
