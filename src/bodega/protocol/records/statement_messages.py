"""What members state about their sources, and the accounts that the ledger keeps of it (docs/reports.md)."""

from typing import Annotated

import msgspec

from bodega.protocol.ledger_messages import CertificateChain, LedgerRequest
from bodega.protocol.request import MEMBERS, OPERATORS, Count

SKETCH_VALUE_COUNT = 64


class Statement(msgspec.Struct, array_like=True, frozen=True):
    """The counts of one source. They include duplicates, and omit the records that a filter leaves out."""

    # Identifies the source: the lowest distinct values of its tags' last 4 bytes, as little-endian uint32.
    sketch: Annotated[bytes, msgspec.Meta(max_length=4 * SKETCH_VALUE_COUNT)]
    offered_record_count: Count
    done_record_count: Count  # In any member's accepted update.
    excluded_record_count: Count = 0
    duplicate_record_count: Count = 0  # Part of `done_record_count`. It is 0 until the source is complete.


class StateCounts(LedgerRequest[None]):
    roles = MEMBERS
    statement: Statement | None  # None withholds the member's statements, and deletes the earlier ones.
    certificate: CertificateChain = ""  # See OpenSession.


class MemberAccount(msgspec.Struct, array_like=True):
    """The ledger's own count of one member's records, and the sums over that member's statements."""

    trained_record_count: int = 0
    offered_record_count: int = 0
    skipped_record_count: int = 0  # Done, but not in this member's updates.
    excluded_record_count: int = 0
    duplicate_record_count: int = 0
    source_count: int = 0
    statement_time: int = 0  # The Unix time of the oldest statement.
    is_withheld: bool = False


class RunAccounts(msgspec.Struct):
    members: dict[int, MemberAccount]  # By member number.
    update_count: int
    token_count: int | None  # Of the accepted updates. None unless members have stated tokens.
    is_finished: bool


class GetAccounts(LedgerRequest[RunAccounts]):
    roles = OPERATORS
