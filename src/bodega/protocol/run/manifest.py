"""What is fixed for a whole training run."""

import enum
import hashlib

import msgspec

from bodega.protocol.versions import CLUSTER_VERSION_4

# The identity version selects the rules that extract a record's identity from a file. A run never changes it.
# Version 2 parses the JSON type of Parquet and Arrow.
# Version 3 removes the byte-order marks of appended parts.
# Version 4 ignores a field's leading U+FEFF, and covers a chat's template variables in a run with a recipe.
# Version 5 is version 4, except that it keeps a field's leading U+FEFF.
IDENTITY_VERSION = 4  # Of a new run, unless its normalization is `exact`.
EXACT_IDENTITY_VERSION = MAX_IDENTITY_VERSION = 5
TEMPLATE_VARIABLES_IDENTITY_VERSION = 4
_IDENTITY_SEPARATOR = "+identity."

DEFAULT_LEASE_SECONDS = 30.0
DEFAULT_PROGRESS_TIMEOUT_SECONDS = 3600.0


class TagScheme(enum.StrEnum):
    RISTRETTO255 = "ristretto255"  # RFC 9497 OPRF.
    X25519 = "x25519"
    SHARED_KEY = "shared-key"


class Normalization(enum.StrEnum):
    """What is done to a text before it is tagged."""

    EXACT = "exact"  # NFC.
    LINES = "lines"  # NFC, every line ending as LF, both ends trimmed.
    WHITESPACE = "whitespace"  # NFC, every run of white space as one space, both ends trimmed.
    # NFC, and then a tag per passage. A client that does not know this value cannot read the manifest, so it
    # cannot exclude or look up whole records in such a run.
    PASSAGES = "passages"


class Aggregation(enum.StrEnum):
    MEAN = "mean"
    SUM = "sum"


class Encoding(enum.StrEnum):
    """How the large floating-point tensors of a `mean` run travel between members and servers."""

    EXACT = "exact"
    BF16 = "bf16"
    INT8 = "int8"  # This and the following are only for uploads.
    INT4 = "int4"
    ROTATED1 = "rotated1"  # These need the feature `rotated-uploads`. The number is the bits per value.
    ROTATED2 = "rotated2"
    ROTATED3 = "rotated3"
    ROTATED4 = "rotated4"


class WorkUnit(enum.StrEnum):
    """What the updates of a `mean` run are weighted by."""

    RECORDS = "records"
    TOKENS = "tokens"


def compute_tag_key_fingerprint(scheme: TagScheme, public_key: bytes) -> str:
    """The key operator gives it to the members, who cannot otherwise tell who holds a new tag key."""
    digest = hashlib.sha256(f"bodega tag key {scheme} ".encode() + public_key).hexdigest()
    return f"bodega-tag-key-{digest[:32]}"


class TagManifest(msgspec.Struct, frozen=True):
    """Public values that pin how a record becomes a tag."""

    scheme: TagScheme
    public_key: bytes  # For the shared-key scheme, a fingerprint of the key.
    # It may end with the identity version, as in "18.0.0+identity.2". Releases up to 0.3.0 would ignore
    # a new field, but they refuse a unicode_version that is not their own.
    unicode_version: str
    run_salt: bytes  # Derives this run's tags from the cached, run-independent record keys.
    test_tag: bytes  # The tag of the fixed test record.
    normalization: Normalization = Normalization.EXACT  # Absent from the files of release 0.1.0.

    @property
    def has_passages(self) -> bool:
        return self.normalization == Normalization.PASSAGES

    @property
    def unit_name(self) -> str:
        """What a tag stands for, and so what every `record_count` of the run counts."""
        return "passages" if self.has_passages else "records"

    @property
    def unicode_table_version(self) -> str:
        return self.unicode_version.partition(_IDENTITY_SEPARATOR)[0]

    @property
    def identity_version(self) -> int:
        return int(self.unicode_version.partition(_IDENTITY_SEPARATOR)[2] or 1)

    def replace_identity_version(self, identity_version: int) -> "TagManifest":
        suffix = f"{_IDENTITY_SEPARATOR}{identity_version}" if identity_version > 1 else ""
        return msgspec.structs.replace(self, unicode_version=self.unicode_table_version + suffix)


class TensorSpec(msgspec.Struct, frozen=True, omit_defaults=True):
    dtype: str  # As safetensors names it: "F32", "I64", ...
    shape: list[int]
    is_buffer: bool | None = None  # Set for the floats in the servers' schema, with `has_fixed_buffers`.


class RunManifest(msgspec.Struct, frozen=True):
    run_id: str
    shard_count: int
    tags: TagManifest
    aggregation: Aggregation
    lease_seconds: float = DEFAULT_LEASE_SECONDS
    progress_timeout_seconds: float = DEFAULT_PROGRESS_TIMEOUT_SECONDS
    model_metadata: dict[str, str] = {}  # From the initial model's file; see model_metadata.py.
    upload_encoding: Encoding = Encoding.EXACT
    download_encoding: Encoding = Encoding.EXACT
    work_unit: WorkUnit = WorkUnit.RECORDS  # Absent from the files of releases before 0.3.0.
    # The following are absent from the files of releases up to 0.3.0.
    initial_model_digest: bytes = b""  # Of the file that aggregators read.
    initial_model_norm: float = 0.0  # Of its floating-point tensors, without the buffers.
    has_fixed_buffers: bool = False  # Every update has exactly the buffers that the initial model implies.
    # The following are absent from the files of releases up to 0.4.0.
    initial_cluster_version: int = CLUSTER_VERSION_4  # The ledger's first entry starts it.
    required_features: tuple[str, ...] = ()  # See features.py. The ledger has those that were enabled later.
    # Replaces `upload_encoding` once the run requires `rotated-uploads`; see `get_upload_encoding`.
    rotated_upload_encoding: Encoding = Encoding.ROTATED2
    # `ModelNorms.trimmed` over `initial_model_norm`. For a run of an earlier release, finalization logs both.
    trimmed_norm_fraction: float = 1.0
