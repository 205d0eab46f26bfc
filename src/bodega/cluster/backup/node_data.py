"""Writes a restore point into the data directories of a cluster that has never started."""

import asyncio
import contextlib
import itertools
import shutil
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from pathlib import Path
from typing import TypeVar

import msgspec
import numpy as np

from bodega.cluster.access.roster import Roster
from bodega.cluster.backup.download import gather_results
from bodega.cluster.backup.repository import BackupRepository
from bodega.cluster.backup.restore_point import BackupObject, RestorePoint
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.initial_snapshot import SNAPSHOT_INDEX, compact_bootstrap_log
from bodega.cluster.planning.plan import ClusterPlan
from bodega.index.kernel import WordArray
from bodega.index.manifest import IndexSettings
from bodega.ledger.commands import RevokeCommand
from bodega.ledger.history import UpdateEntry
from bodega.ledger.live_state import Feed, LiveState
from bodega.ledger.retained_models import add_retained_model
from bodega.ledger.service import create_ledger_state
from bodega.ledger.settings import LedgerSettings
from bodega.ledger.storage.database import LedgerDatabase
from bodega.node import layout
from bodega.node.run_identity import write_store_run_id
from bodega.protocol.access.access_messages import Change
from bodega.protocol.blobs import BlobKind, BlobLocation
from bodega.protocol.config import NodeConfig
from bodega.protocol.errors import InvariantError
from bodega.protocol.ledger_messages import AcceptedUpdate, ModelVersion
from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES
from bodega.protocol.model.anchors import Anchor, StoredSlice
from bodega.protocol.records.exclusions import ExclusionPolicies, MemberExclusions
from bodega.protocol.records.tags import compute_shards, decode_tags
from bodega.protocol.run.backup_messages import DONE_ENTRY_BYTES, DONE_ENTRY_WORD_COUNT, BackupRecord
from bodega.protocol.run.steering import Steering
from bodega.protocol.topology import LEDGER_GROUP, Membership, Topology, format_shard_group
from bodega.raft.storage import ReplicaDirectory
from bodega.runtime.config_file import read_config_file
from bodega.runtime.disk import Disk
from bodega.runtime.tasks import run_blocking
from bodega.shard.exclusions import ReportFlag, SavedExclusions
from bodega.shard.settings import ShardSettings
from bodega.shard.storage import ShardStorage, derive_index_seed
from bodega.store.blob_format import BlobInfo
from bodega.store.blob_index import BlobIndex
from bodega.store.direct_io import DirectWriter
from bodega.store.partial_upload import PARTIAL_SUFFIX, PartialUpload

_MAX_CONCURRENT_SHARD_COUNT = 4
_MAX_CONCURRENT_BLOB_COUNT = 4
_BLOB_WRITE_BYTES = 4 * MAX_BLOB_CHUNK_BYTES
_MAX_COPIED_MODEL_BYTES = 2**30
_RUN_ROW_COUNT = 2**22  # Sorting a run takes about 100 bytes of memory per row.
_CHUNK_ROW_COUNT = 2**16

ResultT = TypeVar("ResultT")


class NodeDataWriter:
    """Each group's state is written for its first replica, and copied to the others as their snapshot.

    `write_history` reads the backup. `write_access_state` follows it, once the old run has been sealed.
    """

    def __init__(
        self, repository: BackupRepository, point: RestorePoint, cluster: ClusterDirectory, plan: ClusterPlan
    ) -> None:
        self._repository = repository
        self._point = point
        self._cluster = cluster
        self._topology = topology = plan.topology
        ledger_node = self._get_node_directory(topology.replicas[LEDGER_GROUP][0])
        self._config = read_config_file(layout.get_config_path(ledger_node), NodeConfig)
        self._state = repository.read_value(point.ledger_state, LiveState)
        self._model = _assign_stores(point.model, topology)
        self._model_byte_count = sum(item.byte_count for item in point.model_blobs)
        self._disk = Disk()

    async def write_history(self) -> None:
        await self._write_blobs()
        await self._write_ledger()
        tag_count = sum(await self._map_shards(self._write_shard))
        if tag_count != (expected_count := self._point.history.done_tag_count):
            raise InvariantError(f"the restored shards have {tag_count} done tags, expected {expected_count}")

    async def write_access_state(
        self,
        roster: Roster,
        exclusions: list[MemberExclusions],
        changes: tuple[Change, ...],
        steering: Steering | None,
    ) -> None:
        position = self._state.position
        exclusions = [
            MemberExclusions(msgspec.structs.replace(member.policy, ledger_position=position), member.tags)
            for member in exclusions
        ]
        with self._open_ledger_database() as database:
            live = await database.load_live_state()
            assert live is not None
            live.access_records, live.changes, live.steering = (
                roster.access,
                changes,
                steering or live.steering,
            )
            live.exclusions = ExclusionPolicies({m.policy.member_number: m.policy for m in exclusions})
            live.member_names = {m.number: m.name for m in roster.members if not m.is_unnamed}
            state = create_ledger_state(self._config, database, live)
            for revocation_id in roster.list_revocation_ids():
                state.apply_command(SNAPSHOT_INDEX, RevokeCommand(revocation_id))
            await database.save_state(live)
        await run_blocking(self._replicate_state, LEDGER_GROUP)
        await self._map_shards(lambda shard: self._write_exclusions(shard, exclusions))

    async def _map_shards(self, write_shard: Callable[[int], Awaitable[ResultT]]) -> list[ResultT]:
        slots = asyncio.Semaphore(_MAX_CONCURRENT_SHARD_COUNT)

        async def write_in_slot(shard: int) -> ResultT:
            async with slots:
                return await write_shard(shard)

        return await gather_results(map(write_in_slot, range(self._config.manifest.shard_count)))

    async def _write_blobs(self) -> None:
        directories = {store: self._create_blob_directory(store) for store in self._topology.active_stores}
        index, slots = BlobIndex(), asyncio.Semaphore(_MAX_CONCURRENT_BLOB_COUNT)

        async def write_copies(location: BlobLocation, item: BackupObject, file_name: str) -> None:
            info = BlobInfo(*location.key, item.byte_count, None, member_number=0, collected_update_number=0)
            stores = self._topology.get_blob_stores(location.name)
            async with slots:
                uploads = [
                    PartialUpload(info, directories[store] / file_name, DirectWriter(self._disk))
                    for store in stores
                ]
                link_count = len(stores) - 1 if self._may_link_copies(stores) else 0
                await run_blocking(self._write_blob, item, uploads[link_count:], uploads[:link_count])

        pairs = zip(self._model.blob_locations, self._point.model_blobs, strict=True)
        await gather_results(write_copies(*pair, index.allocate_file_name(PARTIAL_SUFFIX)) for pair in pairs)

    def _may_link_copies(self, stores: list[str]) -> bool:
        """The copies of a large model may be one file here if they move to different machines."""
        hosts = {self._topology.processes[store].machine_host for store in stores}
        return len(hosts) == len(stores) and self._model_byte_count > _MAX_COPIED_MODEL_BYTES

    def _create_blob_directory(self, store: str) -> Path:
        data_directory = layout.get_data_directory(self._get_node_directory(store), store)
        (directory := data_directory / "blobs").mkdir(mode=0o700)
        write_store_run_id(self._disk, data_directory, self._config.manifest.run_id)
        return directory

    def _write_blob(
        self, item: BackupObject, copies: list[PartialUpload], links: list[PartialUpload]
    ) -> None:
        for chunk in self._repository.iter_chunks(item, _BLOB_WRITE_BYTES):
            for copy in copies:
                copy.add_chunks(chunk)
                copy.write_chunks()
        path, *_ = [copy.finish_file().path for copy in copies]
        for link in links:
            link.path.with_name(path.name).hardlink_to(path)
            self._disk.sync_directory(link.path.parent)

    async def _write_ledger(self) -> None:
        """Positions continue from the cut, so that no new session has the id of one in the history."""
        old, repository = self._state, self._repository
        live = msgspec.structs.replace(
            old,
            feeds=[Feed(old.position) for _ in range(self._config.manifest.shard_count)],
            applied_index=SNAPSHOT_INDEX,
            timeline_id=0,
            backup_record=BackupRecord(self._point.unix_time),
            timeline_ends={},
            model=self._model,
            retained_models=add_retained_model((), self._model),
            control=Membership(self._topology, old.control.revoked_members if old.control else []),
        )
        with self._open_ledger_database() as database:
            await database.load_live_state()
            for item in self._point.history.updates:
                for update in repository.read_value(item, list[AcceptedUpdate]):
                    database.add_update(UpdateEntry(update, live.position))
                    # The operator may have skipped it while the cut waited for its model version.
                    if update.is_lost and update.update_number not in live.lost_update_numbers:
                        live.lost_update_numbers += (update.update_number,)
                await database.save_state(live)
                await database.seal_rows()
            for item in self._point.history.models:
                for model in repository.read_value(item, list[ModelVersion]):
                    database.add_model(self._model if model.version == self._model.version else model)
                await database.save_state(live)
                await database.seal_rows()

    def _open_ledger_database(self) -> contextlib.closing[LedgerDatabase]:
        settings = self._config.get_settings("ledger", LedgerSettings)
        directory = self._list_replicas(LEDGER_GROUP)[0].state_path
        return contextlib.closing(LedgerDatabase(directory, self._disk, settings))

    async def _write_shard(self, shard: int) -> int:
        """Return the number of its done tags."""
        async with self._open_shard(shard) as storage:
            progress, batches = storage.state.progress, self._iter_row_batches(shard)
            while row_arrays := await run_blocking(next, batches, None):
                await storage.done.import_rows(row_arrays)
            progress.done_tag_count = storage.done.tag_count
            progress.applied_index, progress.ledger_position = SNAPSHOT_INDEX, self._state.position
            if shard == 0:  # The shards of the tags that a forced recovery has lost are unknown.
                progress.lost_tag_count = self._point.record_count - self._point.history.done_tag_count
            await storage.save_checkpoint()
        return progress.done_tag_count

    async def _write_exclusions(self, shard: int, exclusions: list[MemberExclusions]) -> None:
        async with self._open_shard(shard) as storage:
            if exclusions:
                await storage.done.enable_lookups()
            for member in exclusions:
                tags = decode_tags(member.tags)
                tags = tags[compute_shards(tags, self._config.manifest.shard_count) == shard]
                is_done = await storage.done.lookup_values(tags, is_bulk=True) != 0
                flags = np.where(is_done, ReportFlag.UNREPORTED, ReportFlag.REPORTED).astype(np.uint8)
                saved = SavedExclusions(member.policy, tags.tobytes(), flags.tobytes())
                storage.state.exclusions.load_member(saved)
            await storage.save_checkpoint()
        await run_blocking(self._replicate_state, format_shard_group(shard))

    @contextlib.asynccontextmanager
    async def _open_shard(self, shard: int) -> AsyncIterator[ShardStorage]:
        storage = await ShardStorage.open(
            self._list_replicas(format_shard_group(shard))[0].state_path,
            self._disk,
            ShardSettings(),
            IndexSettings(step_pause_ratio=0.0),
            derive_index_seed(self._config.receipt_key, shard),
        )
        try:
            yield storage
        finally:
            await storage.close()

    def _iter_row_batches(self, shard: int) -> Iterator[list[WordArray]]:
        """Yield the rows of one run at a time. A shard is a range of tags, so few old shards overlap it."""
        old_shards, shard_count = self._point.history.done_tags, self._config.manifest.shard_count
        start, stop = shard * len(old_shards) // shard_count, -(-(shard + 1) * len(old_shards) // shard_count)
        batch: list[WordArray] = []
        row_count = 0
        for item in itertools.chain.from_iterable(old_shards[start:stop]):
            for chunk in self._repository.iter_chunks(item, _CHUNK_ROW_COUNT * DONE_ENTRY_BYTES):
                rows = np.frombuffer(chunk, "<u8").reshape(-1, DONE_ENTRY_WORD_COUNT)
                batch.append(rows.compress(compute_shards(rows[:, :2], shard_count) == shard, axis=0))
                row_count += len(batch[-1])
                if row_count >= _RUN_ROW_COUNT:
                    yield batch
                    batch, row_count = [], 0
        if row_count:
            yield batch

    def _replicate_state(self, group: str) -> None:
        """Copy the files, because damage to a hard-linked one would affect every replica."""
        first, *others = replicas = self._list_replicas(group)
        for replica in others:
            for path in first.state_path.iterdir():
                with open(shutil.copy(path, replica.state_path), "rb") as file:
                    self._disk.sync_file(file.fileno())
            self._disk.sync_directory(replica.state_path)
        for replica in replicas:
            compact_bootstrap_log(replica, self._topology.replicas[group])

    def _list_replicas(self, group: str) -> list[ReplicaDirectory]:
        return [
            ReplicaDirectory(
                self._disk, layout.get_group_directory(self._get_node_directory(name), name, group)
            )
            for name in self._topology.replicas[group]
        ]

    def _get_node_directory(self, process_name: str) -> Path:
        return self._cluster.get_node_directory(self._topology.processes[process_name].node)


def _assign_stores(model: ModelVersion, topology: Topology) -> ModelVersion:
    """Replace the stores that signed for each blob with those that hold it in `topology`."""

    def choose_stores(location: BlobLocation | None) -> tuple[str, ...]:
        return tuple(topology.get_blob_stores(location.name)) if location else ()

    replace = msgspec.structs.replace
    slices = tuple(
        replace(
            part,
            receipt_stores=choose_stores(model.weight_locations[index]),
            state_stores=choose_stores(model.state_locations[index]),
            rounded=part.rounded
            and replace(part.rounded, receipt_stores=choose_stores(model.rounded_locations[index])),
        )
        for index, part in enumerate(model.slices)
    )

    def assign_slices(
        parts: tuple[StoredSlice, ...], version: int, kind: BlobKind
    ) -> tuple[StoredSlice, ...]:
        return tuple(
            replace(part, receipt_stores=choose_stores(part.locate_blob(version, kind))) for part in parts
        )

    if anchor := model.anchor:
        steps = tuple(
            replace(step, slices=assign_slices(step.slices, step.version, BlobKind.STEP))
            for step in anchor.steps
        )
        version = anchor.stored.version
        stored = Anchor(version, assign_slices(anchor.stored.slices, version, BlobKind.ANCHOR))
        anchor = replace(anchor, steps=steps, base=stored) if anchor.base else replace(stored, steps=steps)
    differences = assign_slices(model.differences, model.version, BlobKind.DIFFERENCE)
    round_states = tuple(
        replace(state, blob=replace(state.blob, receipt_stores=choose_stores(state.location)))
        for state in model.round_states
    )
    return replace(model, slices=slices, anchor=anchor, differences=differences, round_states=round_states)
