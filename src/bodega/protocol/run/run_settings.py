"""The run settings: values that the ledger holds, and that `bodega settings` changes through its log.

To add one, append a field with a default, its bounds and a description. The command then has an option for
it, and the ledger reads it from `LedgerState.settings`. A limit overrides the field of the same name in each
node's `[settings.*]`, and reaches every process in the control state; see `ServiceContext.get_limit`.
"""

from typing import Annotated

import msgspec

from bodega.protocol.config import NodeConfig
from bodega.protocol.errors import InputError
from bodega.protocol.ledger_messages import OrderedChange
from bodega.protocol.model.blob_sizes import estimate_update_bytes
from bodega.protocol.model.encodings import get_upload_encoding
from bodega.protocol.run.manifest import RunManifest

_MAX_VALUE = 10**12  # The ledger stores milliseconds in 64 bits.
_MAX_LIMIT = 10**15


def _describe_setting(description: str, minimum: float, maximum: float = _MAX_VALUE) -> msgspec.Meta:
    """The bounds apply only to changes, because `init` allows more."""
    return msgspec.Meta(description=description, extra={"bounds": (minimum, maximum)})


def _describe_limit(description: str, section: str) -> msgspec.Meta:
    return msgspec.Meta(description=description, extra={"bounds": (0, _MAX_LIMIT), "section": section})


class RunSettings(msgspec.Struct, frozen=True):
    # A granted lease cannot be withdrawn, so the maximum bounds the effect of a mistyped value.
    lease_seconds: Annotated[float, _describe_setting("How long a silent member keeps its claims.", 1, 3600)]
    progress_timeout_seconds: Annotated[
        float, _describe_setting("How long a member may hold claims without finishing a batch.", 1)
    ]
    max_sessions_per_member: Annotated[int, _describe_limit("A member's open sessions.", "ledger")] = 0
    max_open_tags_per_member: Annotated[
        int, _describe_limit("A member's open claims, per shard.", "shard")
    ] = 0
    member_quota_bytes: Annotated[int, _describe_limit("A member's stored updates, per store.", "store")] = 0
    max_pending_update_count: Annotated[
        int, _describe_limit("Updates that wait for aggregation.", "store")
    ] = 0
    max_pending_bytes: Annotated[int, _describe_limit("The size of those updates.", "store")] = 0
    max_evaluations_per_member: Annotated[
        int,
        _describe_limit(
            "Records that a member may tag, per key node. A key node's own limit is the maximum, "
            "unless it sets ledger_may_raise_quota.",
            "key_service",
        ),
    ] = 0

    def get_limits(self) -> dict[str, int]:
        """Omit the limits that are 0, for which each node's configuration applies."""
        return {name: limit for name in LIMIT_SECTIONS if (limit := getattr(self, name))}


SETTING_METADATA: dict[str, msgspec.Meta] = {
    field.name: field.type.__metadata__[0] for field in msgspec.structs.fields(RunSettings)
}
LIMIT_SECTIONS: dict[str, str] = {
    name: section for name, meta in SETTING_METADATA.items() if (section := (meta.extra or {}).get("section"))
}


class ChangeRunSettings(OrderedChange[RunSettings]):
    """Return the settings after the changes."""

    subject = "settings"
    changes: dict[str, int | float]


def get_initial_settings(manifest: RunManifest) -> RunSettings:
    return RunSettings(manifest.lease_seconds, manifest.progress_timeout_seconds)


def apply_changes(settings: RunSettings, changes: dict[str, int | float]) -> RunSettings:
    try:
        return msgspec.convert(msgspec.structs.asdict(settings) | changes, RunSettings)
    except msgspec.ValidationError as error:
        raise InputError(f"invalid setting: {error}") from error


def validate_changes(settings: RunSettings, changes: dict[str, int | float]) -> None:
    for name, value in changes.items():
        if name not in SETTING_METADATA:
            raise InputError(f"{name!r} is unknown; the settings are {', '.join(SETTING_METADATA)}")
        minimum, maximum = (SETTING_METADATA[name].extra or {})["bounds"]
        if not minimum <= value <= maximum:
            raise InputError(f"{name}={value} must be from {minimum:,} to {maximum:,}")
    apply_changes(settings, changes)


def check_member_quota(config: NodeConfig, member_quota_bytes: float) -> None:
    """A quota below the size of one update would end every client with an error."""
    update_bytes = estimate_update_bytes(config.model_schema, get_upload_encoding(config.manifest))
    if 0 < member_quota_bytes < 2 * update_bytes:
        raise InputError(f"{member_quota_bytes=} must hold two updates of about {update_bytes:,} bytes each")
