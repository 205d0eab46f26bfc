"""Copies the model and the history of a cut from the servers into a backup."""

import asyncio
import contextlib
from collections.abc import Coroutine, Iterable
from typing import Any, TypeVar

import numpy as np

from bodega.cluster.backup.cut import STALL_TIMEOUT_SECONDS, Cut
from bodega.cluster.backup.repository import BackupRepository
from bodega.cluster.backup.restore_point import BackupObject, HistoryObjects, RestorePoint
from bodega.protocol.blobs import BlobLocation
from bodega.protocol.errors import CorruptionError, HistoryLostError, OutcomeUnknownError
from bodega.protocol.ledger_messages import ListModelVersions, ListUpdates, ModelVersion
from bodega.protocol.limits import MAX_PAGE_ENTRY_COUNT
from bodega.protocol.run.backup_messages import DONE_ENTRY_WORD_COUNT, ReadDoneTags
from bodega.protocol.topology import ProcessRole
from bodega.runtime.tasks import run_blocking, unwrap_exception_group
from bodega.transport.accepted_updates import LIST_PAGE_UPDATES
from bodega.transport.blobs import BlobReader
from bodega.transport.router import Router
from bodega.transport.version_reader import VersionReader

DEFAULT_SCAN_RATE = 200_000  # Tags per second and server. journal/backups.md has its effect on claims.
_MAX_CONCURRENT_SHARD_COUNT = 4
_TAG_OBJECT_BYTES = 8 * 2**20  # Also bounds the dirty pages that a Raft log on the same disk may wait for.

ResultT = TypeVar("ResultT")


async def gather_results(coroutines: Iterable[Coroutine[Any, Any, ResultT]]) -> list[ResultT]:
    """Unlike `asyncio.gather`, a failure cancels the other coroutines and waits for them."""
    with unwrap_exception_group():
        async with asyncio.TaskGroup() as group:
            tasks = list(map(group.create_task, coroutines))
    return [task.result() for task in tasks]


async def download_model_blobs(
    router: Router, repository: BackupRepository, model: ModelVersion, stored_blobs: list[BackupObject]
) -> list[BackupObject]:
    """All kinds start at once, because the stores do not keep the small blobs of a superseded version."""
    stored_by_digest = {item.digest: item for item in stored_blobs}

    async def download_blobs(locations: Iterable[BlobLocation]) -> list[BackupObject]:
        items = []
        for location in locations:
            item = stored_by_digest.get(location.digest)
            damage = await run_blocking(repository.find_damage, [item] if item else [])
            if item is None or damage:
                item = await _download_blob(reader, repository, location)
            items.append(item)
            reader.record_progress()
        return items

    async with VersionReader(router, model.blob_locations, can_restart=False) as reader:
        groups = await gather_results(map(download_blobs, model.location_groups))
    return [item for items in groups for item in items]


async def _download_blob(
    reader: BlobReader, repository: BackupRepository, location: BlobLocation
) -> BackupObject:
    with repository.open_writer(location.digest) as writer:
        async with contextlib.aclosing(reader.iter_blob(location)) as chunks:
            try:
                while chunk := await asyncio.wait_for(anext(chunks, None), STALL_TIMEOUT_SECONDS):
                    await run_blocking(writer.append_bytes, chunk.data)
            except TimeoutError:
                raise OutcomeUnknownError(f"no store serves {location.name}; see `bodega status`") from None
        item = await run_blocking(writer.commit_object)
    if item.digest != location.digest:
        raise CorruptionError(f"the downloaded blob {location.name} does not match its digest")
    return item


class HistoryDownload:
    """Copies what `cut` has beyond `base`, which is an intact restore point of the same history, or None."""

    def __init__(
        self,
        router: Router,
        repository: BackupRepository,
        cut: Cut,
        base: RestorePoint | None,
        scan_rate: float = DEFAULT_SCAN_RATE,
    ) -> None:
        self._router = router
        self._repository = repository
        self._cut = cut
        self._shards = range(len(router.topology.replicas) - 1)
        self._base_history = base.history if base else HistoryObjects([], [], [[] for _ in self._shards])
        self._base_update_number = base.model.last_update_number if base else 0
        self._first_version = base.model.version + 1 if base else 0
        # For each new update, its records minus its downloaded tags.
        self._missing_counts = np.zeros(cut.state.update_count - self._base_update_number, np.int32)
        self._lost_tag_count = 0
        self._shard_slots = asyncio.Semaphore(_MAX_CONCURRENT_SHARD_COUNT)
        topology = router.topology
        nodes = {topology.processes[name].node for name in topology.get_process_names(ProcessRole.REGISTRY)}
        self._page_interval_seconds = MAX_PAGE_ENTRY_COUNT / (scan_rate * min(len(nodes), len(self._shards)))
        self._next_page_time = 0.0

    async def download_objects(self) -> HistoryObjects:
        base = self._base_history
        updates, models = await self._download_updates(), await self._download_models()
        done_tags = await gather_results(map(self._download_done_tags, self._shards))
        # This fails if the cluster was rolled back during the download.
        await self._router.call_leader(ListUpdates(0, 0, mark=self._cut.mark), STALL_TIMEOUT_SECONDS)
        self._check_tag_counts()
        return HistoryObjects(
            base.updates + updates,
            base.models + models,
            [old + new for old, new in zip(base.done_tags, done_tags, strict=True)],
        )

    async def _download_updates(self) -> list[BackupObject]:
        items, count = [], 0
        while remaining_count := len(self._missing_counts) - count:
            request = ListUpdates(
                self._base_update_number + count, min(remaining_count, LIST_PAGE_UPDATES), mark=self._cut.mark
            )
            updates = await self._router.call_leader(request, STALL_TIMEOUT_SECONDS)
            self._missing_counts[count : count + len(updates)] = [update.record_count for update in updates]
            items.append(await run_blocking(self._repository.write_value, updates))
            count += len(updates)
        return items

    async def _download_models(self) -> list[BackupObject]:
        items, version = [], self._first_version
        while remaining_count := self._cut.model.version + 1 - version:
            request = ListModelVersions(version, min(remaining_count, LIST_PAGE_UPDATES))
            if not (models := await self._router.call_leader(request, STALL_TIMEOUT_SECONDS)):
                raise HistoryLostError(f"the ledger has lost model version {version} during the backup")
            items.append(await run_blocking(self._repository.write_value, models))
            version += len(models)
        return items

    async def _download_done_tags(self, shard: int) -> list[BackupObject]:
        if not len(self._missing_counts):
            return []
        state = self._cut.state
        prefix: int | None = 0
        items, parts, byte_count = [], [], 0
        async with self._shard_slots:
            while prefix is not None:
                await self._wait_for_page_time()
                request = ReadDoneTags(
                    shard, state.position, self._base_update_number, state.update_count, prefix
                )
                page = await self._router.call_leader(request, STALL_TIMEOUT_SECONDS)
                numbers = np.frombuffer(page.entries, "<i8").reshape(-1, DONE_ENTRY_WORD_COUNT)[:, -1]
                np.subtract.at(self._missing_counts, numbers - (self._base_update_number + 1), np.int32(1))
                parts.append(page.entries)
                prefix, byte_count = page.next_prefix, byte_count + len(page.entries)
                if byte_count >= _TAG_OBJECT_BYTES or (byte_count and prefix is None):
                    items.append(await run_blocking(self._repository.write_parts, parts))
                    parts, byte_count = [], 0
        self._lost_tag_count += page.lost_tag_count
        return items

    async def _wait_for_page_time(self) -> None:
        """Space the pages of all shards evenly, so that no claim waits behind several of them."""
        now = asyncio.get_running_loop().time()
        start_time = max(now, self._next_page_time)
        self._next_page_time = start_time + self._page_interval_seconds
        await asyncio.sleep(start_time - now)

    def _check_tag_counts(self) -> None:
        """Each update must have one tag per record, except for the loss that the shards have recorded."""
        counts = self._missing_counts
        if counts.min(initial=0) < 0 or counts.sum() > self._lost_tag_count:
            index = int(counts.nonzero()[0][0])
            raise CorruptionError(
                f"the done tags of update {self._base_update_number + 1 + index} differ from its "
                f"record count by {-counts[index]:+}, so no restore point was written; run `bodega audit`"
            )
