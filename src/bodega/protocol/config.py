"""The files that configure a server process and a member. Both hold secrets."""

from typing import Any, TypeVar

import msgspec

from bodega.protocol.addresses import choose_listen_address
from bodega.protocol.errors import InputError
from bodega.protocol.identity import TlsIdentity
from bodega.protocol.records.exclusions import ExclusionPolicy
from bodega.protocol.run.manifest import RunManifest, TensorSpec
from bodega.protocol.topology import Topology

CONFIG_FORMAT_VERSION = 1
# Of the servers' and the operator's files, by cluster version. A release without that version refuses them.
CONFIG_FORMAT_VERSIONS = {4: CONFIG_FORMAT_VERSION, 5: 2, 6: 3}
LATEST_CONFIG_FORMAT_VERSION = max(CONFIG_FORMAT_VERSIONS.values())

# Settings that a configuration written by an earlier release may hold, and that no longer have an effect.
_RETIRED_SETTINGS = {
    "aggregator": "download_concurrency max_buffered_bytes max_version_bytes min_version_capacity "
    "poll_seconds",
    "index": "prefetch_memory_fraction",
    "key_service": "busy_queue_elements max_queue_elements quota_reservation_size slice_elements",
    "ledger": "hold_fraction max_hold_seconds max_relayed_update_count relay_interval_seconds "
    "relay_timeout_seconds max_tick_advance_lease_fraction",
    "raft": "batch_bytes batch_interval_seconds resignation_ticks snapshot_window_chunks "
    "snapshot_sync_bytes snapshot_retry_count snapshot_export_timeout_seconds",
    "shard": "max_remembered_releases max_stale_feed_seconds max_wake_spread_seconds min_stale_feed_seconds "
    "feed_interval_seconds feed_wait_seconds max_feed_polls_per_second position_commit_seconds "
    "min_wake_count wake_interval_seconds batch_claim_count batch_tag_count saturation_batch_count "
    "freed_tag_recheck_seconds",
    "store": "max_late_key_count max_reads_per_member max_superseded_model_bytes min_model_retention_seconds "
    "max_buffered_bytes partial_sync_bytes repair_concurrency repair_stall_seconds",
}
_RETIRED_SECTIONS = ("admission",)

SettingsT = TypeVar("SettingsT", bound=msgspec.Struct)


class Credentials(msgspec.Struct, frozen=True, omit_defaults=True):
    """All that a member, or the operator, needs to connect."""

    format_version: int
    name: str
    manifest: RunManifest
    topology: Topology  # Where to ask first; a newer one is fetched when it is needed.
    tls: TlsIdentity
    fake_trainer_seed: bytes = b""
    shared_tag_key: bytes = b""  # Only with the shared-key scheme.

    def __repr__(self) -> str:
        return f"Credentials(name={self.name!r})"


class NodeConfig(msgspec.Struct, frozen=True, omit_defaults=True):
    """One machine's share of the cluster: the processes of `topology` whose node is `name`."""

    format_version: int
    name: str
    manifest: RunManifest
    topology: Topology  # As of this node's creation.
    tls: TlsIdentity
    model_schema: dict[str, TensorSpec] = {}
    receipt_key: bytes = b""  # Only on nodes with a registry or a store.
    tag_key: bytes = b""  # Only on key service nodes, which run nothing else.
    listen_host: str = ""  # Overrides the host of each process's address when binding.
    settings: dict[str, dict[str, Any]] = {}  # Section name -> overrides of that package's settings.
    revoked_members: list[int] = []  # Revoked while the ledger was unreachable; refused like its own.
    is_gateway: bool = False  # Then this is gateway.toml: a gateway's certificate, and no other secret.
    requires_run_id: bool = False  # False for a run from a release whose files did not name their run.
    exclusion_policies: tuple[ExclusionPolicy, ...] = ()  # The ledger's first leader proposes them.
    initial_commands: tuple[bytes, ...] = ()  # Likewise: the inherited members, operators and limits.
    initial_limits: dict[str, int] = {}  # The ledger's, for a key node until it has a control state.
    machines: tuple[dict[str, Any], ...] = ()  # Only on nodes with a registry; see ClusterDescription.

    def __repr__(self) -> str:
        return f"NodeConfig(name={self.name!r})"

    def get_listen_address(self, address: str) -> str:
        return choose_listen_address(address, self.listen_host)

    def get_settings(self, section: str, settings_type: type[SettingsT]) -> SettingsT:
        overrides = remove_retired_settings(self.settings).get(section, {})
        return convert_settings(overrides, settings_type, f"[settings.{section}] of node {self.name}")


def remove_retired_settings(settings: dict[str, dict[str, Any]]) -> dict[str, dict[str, Any]]:
    """Return a copy of stored `settings` without the sections and names that no longer have an effect."""
    return {
        section: {
            name: value
            for name, value in values.items()
            if name not in _RETIRED_SETTINGS.get(section, "").split()
        }
        for section, values in settings.items()
        if section not in _RETIRED_SECTIONS
    }


def convert_settings(
    overrides: dict[str, Any], settings_type: type[SettingsT], description: str
) -> SettingsT:
    if unknown_names := sorted(set(overrides) - set(settings_type.__struct_fields__)):
        raise InputError(f"{description} has unknown keys {unknown_names}")
    for name, value in overrides.items():
        if isinstance(value, int | float) and not value >= 0:
            raise InputError(f"{description}: {name}={value} must be 0 or more")
    try:
        return msgspec.convert(overrides, settings_type)
    except msgspec.ValidationError as error:
        raise InputError(f"{description}: {error}") from error
