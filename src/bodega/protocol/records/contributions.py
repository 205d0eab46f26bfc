"""What the ledger counts for each member. Times are Unix seconds on the clock of the ledger's leader."""

import msgspec


class MemberTotals(msgspec.Struct, array_like=True, gc=False):
    record_count: int = 0
    update_count: int = 0
    clipped_update_count: int = 0  # By release 0.2.0.
    last_clipped_update_number: int = 0
    lost_lease_count: int = 0  # Sessions that expired without being closed.
    last_seen_time: int = 0  # 0 if unknown.
    refused_update_count: int = 0  # As outliers.


class LostLease(msgspec.Struct, array_like=True, gc=False, frozen=True):
    session_id: int
    member_number: int
    time: int
    ledger_position: int  # A shard that has reached this position has freed the session's claims.
