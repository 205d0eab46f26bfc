"""The client's tunables."""

import math

import msgspec

from bodega.protocol.errors import InputError
from bodega.protocol.limits import DEFAULT_MIN_RECORDS, MAX_CLAIM_TAGS, MAX_REGISTER_TAGS, MAX_UPDATE_RECORDS

# In a run of passages, a document counts as one record towards the minimum, and so do this many passages.
PASSAGES_PER_RECORD = 10


class ClientSettings(msgspec.Struct, frozen=True, kw_only=True):
    # No server can shorten an update below this, or below `max_records` if that is smaller
    # (docs/security.md#the-size-of-updates).
    min_update_records: int = DEFAULT_MIN_RECORDS
    # Decline the last records if they are fewer than that, which also defeats a registry that fakes a last
    # remainder. It is off because those records may then stay untrained; turn it on if single records are
    # secret (journal/minimum-update-size.md).
    decline_remainder: bool = False

    # Claim records that no other member holds before shared ones (journal/client-unique-first.md).
    unique_first: bool = True
    # At the start, shared records wait this long for registration to find unique ones.
    shared_delay_seconds: float = 1.0

    # False gives the trainer each task's records in the source's order. Claims always draw on the whole
    # source, since their sequence would otherwise reveal its order (journal/k72-claim-order.md).
    shuffle: bool = True

    # The claims of a trainer above 400 records/s grow, to at most 16 times this.
    claim_tag_count: int = 1000
    max_claims_in_flight: int = 16
    # The hot queue is refilled to what the trainer consumes in this time, up to one update or claim.
    lookahead_seconds: float = 10.0
    # A task that has run out of records waits this long for imminent ones before it ends.
    linger_seconds: float = 3.0
    # A shard that leaves a call unanswered for this long is passed over until it answers.
    stall_seconds: float = 1.0

    register_tag_count: int = MAX_REGISTER_TAGS
    # It grows to at most 8 times this while answers arrive quickly. While servers queue the calls, an urgent
    # one is sent in addition.
    max_registrations_in_flight: int = 8

    # No new records are claimed while this many are contested.
    max_contested_record_count: int = 2_000_000

    # Queued records take 24 bytes each, and spill to the state directory beyond this.
    max_queue_memory_bytes: int = 128 * 2**20
    # Records are read ahead of the trainer in chunks of at most this many records and characters.
    max_read_record_count: int = 4096
    max_read_character_count: int = 8 * 2**20

    # The next task starts only while at most this many submissions await their verdict.
    max_pending_submissions: int = 2
    # Closing waits this long for those verdicts.
    close_timeout_seconds: float = 10.0

    # Send each update's mean loss for the run's curves (docs/security.md#reported-losses).
    report_metrics: bool = True
    # State the source's counts of records for the operator's report (docs/reports.md).
    report_counts: bool = True

    def __post_init__(self) -> None:
        limits = {
            "min_update_records": MAX_UPDATE_RECORDS,
            "claim_tag_count": MAX_CLAIM_TAGS,
            "register_tag_count": MAX_REGISTER_TAGS,
            "max_claims_in_flight": math.inf,
            "max_registrations_in_flight": math.inf,
            "max_contested_record_count": math.inf,
            "lookahead_seconds": math.inf,
            "stall_seconds": math.inf,
        }
        for name, limit in limits.items():
            if not 0 < getattr(self, name) <= limit:
                raise InputError(f"{name}={getattr(self, name)} must be above 0 and at most {limit}")
        for name, value in msgspec.structs.asdict(self).items():
            if not value >= 0:
                raise InputError(f"{name}={value} must be at least 0")
