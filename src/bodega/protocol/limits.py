"""Limits of the wire protocol. docs/protocol.md states what happens past each one."""

MAX_FRAME_BYTES = 2 * 2**20  # From a member.
MAX_SERVER_FRAME_BYTES = 16 * 2**20  # From a server or an operator.
MAX_CALLS_PER_CONNECTION = 256
MAX_WAIT_SECONDS = 30.0  # Of a long poll.
CALL_TIMEOUT_SECONDS = 5.0  # Unless the caller chooses another.
CREDIT_SECONDS = 5.0  # An unused credit expires after this long.
MAX_UNCREDITED_BYTES = 2**16  # Of the unanswered bulk requests that a connection sends without credit.
HANDSHAKE_TIMEOUT_SECONDS = 45.0
IDLE_TIMEOUT_SECONDS = 120.0
DOWNLOAD_TIMEOUT_SECONDS = 30.0  # A superseded model version is kept for this long after a read of it.

MIN_RETAINED_COUNT = 4  # Of model versions, with the newest.
MIN_UNDERSIZED_RETAINED_COUNT = 2  # If most stores' disks are too small for that; see store/space_limits.py.

MAX_SHARD_COUNT = 4096
MAX_CLAIM_TAGS = 16_384
MAX_REGISTER_TAGS = 16_384
SHARE_SECONDS = 5.0  # After an expiry, holders divide the freed records for this long.
MAX_WATCHED_CLAIMS = 65_536
MAX_FREED_FINGERPRINTS = 65_536  # Per reply.
MAX_BLINDED_ELEMENTS = 16_384

MAX_UPDATE_RECORDS = 500_000
DEFAULT_MIN_RECORDS = 100  # Per update; see docs/security.md#the-size-of-updates.
DEFAULT_MAX_RECORDS = 4096  # Of a task.
# Of the ledger events that share an entry of a shard's log. A larger event gets its own entry, which has
# room for the 8 bytes per record that the ranges of an update take at most.
MAX_COMBINED_EVENT_BYTES = 3 * 2**20
MAX_MODEL_BYTES = 64 * 2**30  # Of its tensors, and so of those of an update.
MAX_BLOB_CHUNK_BYTES = 2**20
MAX_BLOB_RANGE_BYTES = 4 * MAX_BLOB_CHUNK_BYTES  # Of one request or reply.
MAX_BULK_FRAME_BYTES = MAX_FRAME_BYTES + MAX_BLOB_RANGE_BYTES - MAX_BLOB_CHUNK_BYTES  # From a member.
UPDATE_ID_PATTERN = r"\A[A-Za-z0-9_-]{1,64}\Z"

MAX_MEMBER_COUNT = 65_534  # The registrants index stores a member in 16 bits.
MAX_MEMBER_NAME_LENGTH = 256

# Of a DoneTagPage: 768 KiB, which the event loop encrypts and sends in about a millisecond.
MAX_PAGE_ENTRY_COUNT = 2**15
