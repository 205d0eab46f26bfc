"""Reproduces a logged model version from the stores alone, without an aggregator."""

import asyncio
import contextlib
import itertools
from collections.abc import Callable, Mapping

from bodega.aggregation.replay import SliceReplayer
from bodega.protocol.errors import NotFoundError
from bodega.protocol.ledger_messages import GetModelVersion, ListModelVersions, ModelVersion
from bodega.protocol.model.slices import ModelLayout
from bodega.protocol.run.manifest import TensorSpec
from bodega.protocol.timeouts import QUERY_TIMEOUT_SECONDS
from bodega.runtime.tasks import cancel_futures
from bodega.transport.router import Router
from bodega.transport.tensors import TensorReader

_CONCURRENT_SLICE_COUNT = 2  # Each takes up to 640 MiB.


async def replay_model(
    schema: Mapping[str, TensorSpec],
    router: Router,
    version: ModelVersion,
    write_bytes: Callable[[memoryview, int], None],
) -> None:
    """`write_bytes` gets the parts of the safetensors file and their offsets, each after its verification."""
    newest = await router.call_leader(GetModelVersion(), QUERY_TIMEOUT_SECONDS)
    if newest is None or (segment := newest.find_segment(version.version)) is None:
        raise NotFoundError(f"model version {version.version} has left the log")
    layout = ModelLayout(schema)
    replayer = SliceReplayer(router, TensorReader(router, ""), layout, is_node=False)
    slice_offsets = enumerate([0, *itertools.accumulate(part.byte_count for part in version.slices[:-1])])

    async def replay_slices() -> None:
        for index, offset in slice_offsets:
            weights = (await replayer.replay_slice(segment, version, index)).model
            for part in layout.encode_slice(index, weights).iter_parts():
                write_bytes(part, offset)
                offset += len(part)

    workers = [asyncio.create_task(replay_slices()) for _ in range(_CONCURRENT_SLICE_COUNT)]
    try:
        await asyncio.gather(*workers)
    finally:
        cancel_futures(workers)


async def verify_log_sample(schema: Mapping[str, TensorSpec], router: Router) -> None:
    """Replay a random slice of each segment. Raise CorruptionError if it lacks its published digest."""
    newest = await router.call_leader(GetModelVersion(), QUERY_TIMEOUT_SECONDS)
    for segment in newest.log if newest else ():
        (version,) = await router.call_leader(
            ListModelVersions(segment.versions[-1], 1), QUERY_TIMEOUT_SECONDS
        )
        replayer = SliceReplayer(router, TensorReader(router, ""), ModelLayout(schema), is_node=False)
        # The segment may have left the log. Otherwise the count of copies reports the loss.
        with contextlib.suppress(NotFoundError):
            await replayer.replay_slice(
                segment, version, router.runtime.random.randrange(len(version.slices))
            )
