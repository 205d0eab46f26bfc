"""Reads the blobs of a model version, and keeps them in the stores until the download ends or stalls.

The stores delete a superseded version's blobs of one kind unless one of them was read recently. A download's
own reads do not suffice: it also waits for a disk or a bucket, and an HTTP cache hides them from the stores.
"""

import asyncio
import contextlib
import logging
from collections.abc import Iterable, Mapping
from typing import Self

from bodega.protocol.blobs import BlobLocation, parse_blob_name
from bodega.protocol.errors import BodegaError, NotFoundError, RetryableError
from bodega.protocol.ledger_messages import GetModelVersion
from bodega.protocol.limits import DOWNLOAD_TIMEOUT_SECONDS
from bodega.protocol.stores.store_messages import BlobChunk
from bodega.protocol.timeouts import QUERY_TIMEOUT_SECONDS
from bodega.runtime.tasks import cancel_futures
from bodega.transport.blobs import BlobReader, ByteRange
from bodega.transport.router import Router

logger = logging.getLogger(__name__)

MAX_IDLE_SECONDS = 3600.0  # For one local step, such as the upload of a slice to a bucket.
_FIRST_RENEWAL_SECONDS = 1.0  # By default, a store keeps a superseded blob that nobody has read for 5 s.
_RENEWAL_INTERVAL_SECONDS = DOWNLOAD_TIMEOUT_SECONDS / 5


class VersionReader(BlobReader):
    """Enter it before the download's first local step."""

    def __init__(
        self,
        router: Router,
        locations: Iterable[BlobLocation],
        *,
        can_restart: bool,
        uses_http_cache: bool = True,
    ) -> None:
        """With `can_restart`, a failing read raises NotFoundError once a newer version replaces its blob."""
        super().__init__(router, uses_http_cache=uses_http_cache)
        self.set_held_blobs(locations)
        self._can_restart = can_restart
        self._loop = asyncio.get_running_loop()
        self._progress_time = self._loop.time()
        self._first_failure_times: dict[ByteRange, float] = {}
        self._stalled_ranges: set[ByteRange] = set()

    async def __aenter__(self) -> Self:
        self._renewal = asyncio.create_task(self._renew_retention())
        return self

    async def __aexit__(self, *_: object) -> None:
        cancel_futures([self._renewal])

    def set_held_blobs(self, locations: Iterable[BlobLocation]) -> None:
        self._held_locations = list(locations)

    def record_progress(self) -> None:
        """Report the end of a local step, from any thread."""
        self._progress_time = self._loop.time()

    async def _renew_retention(self) -> None:
        """Read one byte of each kind and version at intervals. A slow read delays no other."""
        reader = BlobReader(self._router, uses_http_cache=False)
        reads: dict[str, asyncio.Task[None]] = {}  # By download name.

        async def read_byte(location: BlobLocation) -> None:
            with contextlib.suppress(BodegaError):  # The download's own read reports it.
                await reader.read_prefix(location, 1)

        await asyncio.sleep(_FIRST_RENEWAL_SECONDS)
        was_idle = False
        try:
            while True:
                is_idle = self._loop.time() - self._progress_time > MAX_IDLE_SECONDS
                if is_idle and not was_idle:
                    logger.warning(
                        "the model's download has waited %g s for a disk, a bucket or one read, "
                        "so the stores may delete its version",
                        MAX_IDLE_SECONDS,
                    )
                was_idle = is_idle
                # The first slice represents its kind: the stores ignore the reads of a small last one.
                locations = [] if is_idle or self._stalled_ranges else reversed(self._held_locations)
                held = {parse_blob_name(*location.key).download_name: location for location in locations}
                cancel_futures(reads.pop(name) for name in list(reads) if name not in held)
                for name, location in held.items():
                    if name not in reads or reads[name].done():
                        reads[name] = asyncio.create_task(read_byte(location))
                await asyncio.sleep(_RENEWAL_INTERVAL_SECONDS)
        finally:
            cancel_futures(reads.values())

    async def _read_chunk(self, byte_range: ByteRange, sources: list[str]) -> BlobChunk:
        try:
            chunk = await super()._read_chunk(byte_range, sources)
        finally:
            self._first_failure_times.pop(byte_range, None)
            self._stalled_ranges.discard(byte_range)
        self.record_progress()
        return chunk

    async def _handle_failed_round(
        self, byte_range: ByteRange, errors: Mapping[str, BodegaError], has_absent_replica: bool
    ) -> None:
        location, now = byte_range.location, self._loop.time()
        failure_seconds = now - self._first_failure_times.setdefault(byte_range, now)
        description = f"no store delivers blob {location.name}: " + "; ".join(
            f"{store}: {error}" for store, error in errors.items()
        )
        if is_stalled := failure_seconds >= DOWNLOAD_TIMEOUT_SECONDS:
            if not self._stalled_ranges:
                logger.warning(
                    "the model's download has stalled for %.0f s; %s", failure_seconds, description
                )
            self._stalled_ranges.add(byte_range)
        # Stores that are only busy or restarting still have the blob, and a restart would discard progress.
        if self._can_restart and (has_absent_replica or is_stalled):
            with contextlib.suppress(RetryableError):
                newest = await self._router.call_leader(GetModelVersion(), QUERY_TIMEOUT_SECONDS)
                if newest and location.key not in newest.blob_keys:
                    raise NotFoundError(f"version {newest.version} is published, and {description}")
