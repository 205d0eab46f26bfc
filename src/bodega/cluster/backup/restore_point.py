"""The description of one consistent cut of a run. It holds no secret."""

import time
from typing import Any

import msgspec

from bodega.cluster.access.roster import Roster
from bodega.cluster.node_settings import NodeSettings
from bodega.cluster.planning.machines import Machine
from bodega.protocol.history import HistoryMark
from bodega.protocol.ledger_messages import ModelVersion
from bodega.protocol.run.backup_messages import DONE_ENTRY_BYTES
from bodega.protocol.run.manifest import RunManifest, TensorSpec
from bodega.protocol.topology import Topology


class BackupObject(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """An immutable file."""

    digest: bytes
    byte_count: int
    point_number: int  # Of the restore point that it was written for.

    @property
    def name(self) -> str:
        return f"{self.point_number:08d}-{self.digest.hex()}"


class HistoryObjects(msgspec.Struct, frozen=True):
    """The part that only grows. A restore point shares a prefix of each list with its predecessor."""

    updates: list[BackupObject]  # Consecutive lists of AcceptedUpdate, from update 1.
    models: list[BackupObject]  # Consecutive lists of ModelVersion, from version 0.
    done_tags: list[list[BackupObject]]  # By shard. They have the format of `DoneTagPage.entries`.

    @property
    def done_tag_count(self) -> int:
        return sum(item.byte_count for items in self.done_tags for item in items) // DONE_ENTRY_BYTES

    def list_objects(self) -> list[BackupObject]:
        return [*self.updates, *self.models, *(item for items in self.done_tags for item in items)]


class RestorePoint(msgspec.Struct, frozen=True, kw_only=True):
    number: int
    unix_time: int
    manifest: RunManifest
    model_schema: dict[str, TensorSpec]
    settings: dict[str, dict[str, Any]]
    node_settings: dict[str, NodeSettings] = {}  # By node, as last read.
    topology: Topology
    machines: dict[str, Machine]
    authority_certificate: str
    node_name_suffix: str
    roster: Roster  # It includes the rosters of all earlier restore points, so pruning loses no revocation.
    superseded_run_ids: frozenset[str]  # The runs that this one has replaced, directly or not.
    successor_run_ids: frozenset[str] = frozenset()  # Those that had been restored in its place already.
    mark: HistoryMark
    record_count: int
    model: ModelVersion  # The cut is at its `last_update_number`.
    model_blobs: list[BackupObject]  # One for each of `model.blob_locations`.
    ledger_state: BackupObject  # A LiveState without sessions. Its `model` may be older than the cut's.
    history: HistoryObjects
    # A list of MemberExclusions, read after the cut, with those of all earlier restore points. None if empty.
    exclusions: BackupObject | None = None

    def list_objects(self) -> list[BackupObject]:
        return [
            self.ledger_state,
            *filter(None, [self.exclusions]),
            *self.model_blobs,
            *self.history.list_objects(),
        ]

    def format_time(self) -> str:
        return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(self.unix_time))

    def describe_cut(self) -> str:
        return (
            f"restore point {self.number} ({self.format_time()}, model version {self.model.version}, "
            f"{self.model.last_update_number:,} updates, "
            f"{self.record_count:,} {self.manifest.tags.unit_name})"
        )

    def has_lineage(self, manifest: RunManifest, authority_certificate: str) -> bool:
        """Tell whether the arguments are of this run, or of one that is related to it by restores."""
        return (self.manifest.tags, self.authority_certificate) == (manifest.tags, authority_certificate)
