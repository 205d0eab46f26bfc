"""The update store: its parts and its metrics."""

import asyncio

from bodega.protocol.errors import (
    RequestRefusedError,
)
from bodega.protocol.health_messages import WriteBytes
from bodega.protocol.identity import Peer
from bodega.protocol.model.blob_sizes import estimate_update_bytes
from bodega.protocol.model.model_metadata import create_update_schema
from bodega.protocol.stores.store_messages import (
    CheckBlob,
    FindBlobs,
)
from bodega.protocol.stores.upload_messages import ReplicateChunks, UploadChunk
from bodega.store.admission import Admission
from bodega.store.blob_index import BlobIndex
from bodega.store.blob_storage import BlobStorage
from bodega.store.collector import Collector
from bodega.store.pacing import TransferPacing
from bodega.store.reads import ReadServer
from bodega.store.repair import Repairer
from bodega.store.replication import Replicator
from bodega.store.settings import StoreSettings
from bodega.store.space_limits import SpaceLimits
from bodega.store.space_recovery import SpaceRecovery
from bodega.store.suspect_files import SuspectFileResolver
from bodega.store.trial_writer import TrialWriter
from bodega.store.uploads import UploadReceiver
from bodega.transport.server import Handlers
from bodega.transport.service import ServiceContext


class StoreService:
    def __init__(self, context: ServiceContext) -> None:
        self._name = context.process_name
        settings = context.config.get_settings("store", StoreSettings)
        schema = create_update_schema(context.config.model_schema, context.config.manifest)
        self._limits = limits = SpaceLimits(context.config, lambda: context.router.topology)
        self._storage = storage = BlobStorage(
            context.data_directory, context.runtime.disk, schema, settings, lambda: limits.repair_bytes
        )
        self._index = storage.index
        self._collector = collector = Collector(context, storage, settings, limits)
        self._admission = Admission(context, storage, collector, settings, limits.max_update_bytes, limits)
        self._pacing = TransferPacing(context, collector, limits.max_update_bytes)
        self._replicator = Replicator(context, storage, settings)
        self._receiver = UploadReceiver(
            context, storage, collector, self._admission, self._replicator, self._check_loaded
        )
        self._repairer = Repairer(
            context, storage, collector, settings, estimate_update_bytes(schema), limits
        )
        self._reads = ReadServer(context, storage, collector, settings, self._check_loaded)
        self._space_recovery = SpaceRecovery(context, storage, collector, self._admission)
        self._suspect_resolver = SuspectFileResolver(context.router, storage, collector, self._repairer)
        self._trial_writer = TrialWriter(context)
        self._is_loaded = False

    @property
    def index(self) -> BlobIndex:
        return self._index

    @property
    def is_loaded(self) -> bool:
        return self._is_loaded

    def get_handlers(self) -> Handlers:
        return {
            UploadChunk: self._receiver.upload_chunk,
            ReplicateChunks: self._receiver.replicate_chunks,
            **self._reads.get_handlers(),
            WriteBytes: self._trial_writer.write_bytes,
            FindBlobs: self._find_blobs,
            CheckBlob: self._check_blob,
        }

    def get_metrics(self) -> dict[str, float]:
        has_space_error = self._storage.has_recent_space_error
        return {
            "is_synchronized": float(self._collector.pass_count > 0),  # Until then, nothing is known missing.
            "has_caught_up": float(self._repairer.has_caught_up),
            "has_lost_ledger_contact": float(self._collector.has_lost_ledger_contact),
            "is_refusing_updates": float(
                self._is_loaded and (has_space_error or self._admission.is_refusing_updates)
            ),
            "lacks_update_space": float(
                self._is_loaded and (has_space_error or self._admission.lacks_update_space)
            ),
            **(self._get_space_metrics() if self._is_loaded else {}),
            "blob_count": len(self._index.blobs),
            "stored_bytes": self._index.member_byte_counts.total(),
            "partial_upload_count": len(self._storage.partial_uploads),
            "replication_count": len(self._replicator.replications),
            "pending_update_count": len(self._collector.pending_updates),
            "missing_blob_count": self._repairer.missing_blob_count,
            "suspect_file_count": len(self._storage.suspect_files),
            "unreadable_file_count": sum(file.is_unreadable for file in self._storage.suspect_files.values()),
            "lost_version_count": len(self._repairer.lost_versions),
            "chunk_cache_bytes": self._reads.cache.byte_count,
            "chunk_cache_hits_total": self._reads.cache.hit_count,
            "chunk_cache_misses_total": self._reads.cache.miss_count,
            "receipts_total": self._receiver.receipt_count,
            "refused_uploads_total": self._receiver.refusal_count,
            "log_commits_total": self._storage.log.commit_count,
            "deleted_blobs_total": self._collector.deleted_blob_count,
            "corrupt_blobs_total": self._storage.corrupt_blob_count,
            "repaired_blobs_total": self._repairer.repaired_blob_count,
            **self._pacing.get_metrics(),
        }

    def _get_space_metrics(self) -> dict[str, float]:
        return {
            "spare_disk_bytes": self._admission.spare_byte_count,
            "version_disk_bytes": self._admission.version_byte_count,
            "missing_quota_bytes": self._limits.missing_quota_bytes,
            "is_undersized": float(self._limits.is_undersized),
        }

    async def run(self) -> None:
        await self._storage.load_files()
        self._is_loaded = True
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._storage.log.run())
            tasks.create_task(self._collector.run())
            tasks.create_task(self._pacing.run(self._replicator.count_queued_bytes))
            tasks.create_task(self._replicator.run())
            tasks.create_task(self._reads.run())
            tasks.create_task(self._repairer.run())
            tasks.create_task(self._suspect_resolver.run())
            tasks.create_task(self._space_recovery.run())
            tasks.create_task(self._storage.run_scrub())

    async def _find_blobs(self, _peer: Peer, request: FindBlobs) -> list[bool]:
        self._check_loaded()
        files = self._storage.suspect_files.values() if request.includes_unreadable else ()
        return [
            key in self._index.blobs or any(file.is_unreadable and file.may_contain(key) for file in files)
            for key in request.keys
        ]

    async def _check_blob(self, _peer: Peer, request: CheckBlob) -> tuple[bool, bytes]:
        self._check_loaded()
        return request.key in self._index.blobs, self._collector.incarnation

    def _check_loaded(self) -> None:
        if not self._is_loaded:
            raise RequestRefusedError(f"{self._name} is starting")
