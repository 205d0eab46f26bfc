"""Reads the weights of a logged version from the aggregators' memory, so that no checkpoint is awaited."""

import asyncio
import contextlib
import itertools
from collections.abc import Callable

from bodega.protocol.digests import BlobHasher
from bodega.protocol.errors import BodegaError, CorruptionError, NotFoundError
from bodega.protocol.ledger_messages import ModelVersion
from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES
from bodega.protocol.model.aggregator_messages import ListCachedSlices, ReadCachedSlice
from bodega.protocol.topology import ProcessRole
from bodega.runtime.tasks import cancel_tasks, run_blocking
from bodega.transport.router import Router

_CONCURRENT_SLICE_COUNT = 8  # Each has one chunk in flight.
_LISTING_TIMEOUT_SECONDS = 2.0


async def copy_cached_weights(
    router: Router, version: ModelVersion, write_bytes: Callable[[memoryview, int], None]
) -> None:
    """`write_bytes` gets the parts of the safetensors file and their offsets, in any thread.

    Each slice is verified after it is written. Any BodegaError, as after the next version has replaced a
    slice, leaves the file invalid.
    """
    holders = await _find_holders(router, version)
    slice_offsets = enumerate([0, *itertools.accumulate(part.byte_count for part in version.slices[:-1])])

    def consume_chunk(hasher: BlobHasher, data: bytes | memoryview, offset: int) -> None:
        hasher.add_bytes(data)
        write_bytes(memoryview(data), offset)

    async def copy_slices() -> None:
        for index, file_offset in slice_offsets:
            part = version.slices[index]
            hasher = BlobHasher(part.digest)
            for offset in range(0, part.byte_count, MAX_BLOB_CHUNK_BYTES):
                chunk = await router.call_process(holders[index], ReadCachedSlice(index, part.digest, offset))
                await run_blocking(consume_chunk, hasher, chunk.data, file_offset + offset)
            if hasher.compute_digest() != part.digest:
                raise CorruptionError(
                    f"slice {index} of model version {version.version} from {holders[index]} does not match "
                    "its digest"
                )

    workers = [asyncio.create_task(copy_slices()) for _ in range(_CONCURRENT_SLICE_COUNT)]
    try:
        await asyncio.gather(*workers)
    finally:
        await cancel_tasks(workers)  # No thread may write afterwards.


async def _find_holders(router: Router, version: ModelVersion) -> dict[int, str]:
    """Return the name of an aggregator for each slice index, as soon as all slices have one."""
    holders: dict[int, str] = {}

    async def list_slices(name: str) -> None:
        with contextlib.suppress(BodegaError):
            digests = await router.call_process(name, ListCachedSlices(), _LISTING_TIMEOUT_SECONDS)
            for index, part in enumerate(version.slices):
                if digests.get(index) == part.digest:
                    holders.setdefault(index, name)

    names = router.topology.get_process_names(ProcessRole.AGGREGATOR)
    tasks = [asyncio.create_task(list_slices(name)) for name in names]
    try:
        while len(holders) < len(version.slices) and (pending := [task for task in tasks if not task.done()]):
            await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
    finally:
        await cancel_tasks(tasks)
    if len(holders) < len(version.slices):
        raise NotFoundError(
            f"the aggregators have {len(holders)} of the {len(version.slices)} slices of model version "
            f"{version.version} in memory"
        )
    return holders
