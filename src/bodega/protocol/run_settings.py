"""The run settings: values that the ledger holds, and that `bodega settings` changes through its log.

To add one, append a field with a default, its bounds and a description. The command then has an option for
it, and the ledger reads it from `LedgerState.settings`.
"""

from typing import Annotated

import msgspec

from bodega.protocol.errors import InputError
from bodega.protocol.ledger_messages import LedgerRequest
from bodega.protocol.manifest import RunManifest
from bodega.protocol.request import OPERATORS

_MAX_VALUE = 10**12  # The ledger stores milliseconds in 64 bits.


def _describe_setting(description: str, minimum: float, maximum: float = _MAX_VALUE) -> msgspec.Meta:
    """The bounds apply only to changes, because `init` allows more."""
    return msgspec.Meta(description=description, extra={"bounds": (minimum, maximum)})


class RunSettings(msgspec.Struct, frozen=True):
    # A granted lease cannot be withdrawn, so the maximum bounds the effect of a mistyped value.
    lease_seconds: Annotated[float, _describe_setting("How long a silent member keeps its claims.", 1, 3600)]
    progress_timeout_seconds: Annotated[
        float, _describe_setting("How long a member may hold claims without finishing a batch.", 1)
    ]


SETTING_METADATA: dict[str, msgspec.Meta] = {
    field.name: field.type.__metadata__[0] for field in msgspec.structs.fields(RunSettings)
}


class ChangeRunSettings(LedgerRequest[RunSettings]):
    """Return the settings after the changes. Any change needs cluster version 5."""

    roles = OPERATORS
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
