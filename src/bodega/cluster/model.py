"""Reading the newest model version as the operator."""

import asyncio
import logging
import os
from collections.abc import Awaitable, Callable
from typing import TypeVar

from bodega.cluster.directory import ClusterDirectory
from bodega.protocol.errors import NotFoundError, OutcomeUnknownError
from bodega.protocol.ledger_messages import GetLedgerSummary, GetModelVersion, ModelVersion
from bodega.protocol.tensors import Tensors, decode_tensors
from bodega.transport.router import Router
from bodega.transport.tensors import download_model, download_model_file

logger = logging.getLogger(__name__)

_LEDGER_TIMEOUT_SECONDS = 10.0
_AGGREGATION_WAIT_SECONDS = 20.0
_MIN_BYTES_PER_SECOND = 1e6  # Extends the timeout of a download.

ResultT = TypeVar("ResultT")


async def fetch_model(cluster: ClusterDirectory) -> Tensors:
    return decode_tensors((await fetch_model_file(cluster))[1])


async def fetch_model_file(
    cluster: ClusterDirectory, timeout_seconds: float = 120.0
) -> tuple[ModelVersion, memoryview]:
    """Return the newest version as safetensors, once aggregation has caught up or stalled."""
    return await _download_final_model(cluster, download_model, timeout_seconds)


async def export_model_file(
    cluster: ClusterDirectory, descriptor: int, timeout_seconds: float = 120.0
) -> ModelVersion:
    """Like `fetch_model_file`, into a file."""

    async def download_file(router: Router, model: ModelVersion) -> None:
        os.ftruncate(descriptor, 0)
        await download_model_file(router, model, descriptor)

    return (await _download_final_model(cluster, download_file, timeout_seconds))[0]


async def _download_final_model(
    cluster: ClusterDirectory,
    download: Callable[[Router, ModelVersion], Awaitable[ResultT]],
    timeout_seconds: float,
) -> tuple[ModelVersion, ResultT]:
    async with cluster.connect_as_operator() as router:
        accepted_count = (
            await router.call_leader(GetLedgerSummary(), _LEDGER_TIMEOUT_SECONDS)
        ).accepted_update_count
        await router.refresh_topology()
        await _wait_for_aggregation(router, accepted_count)
        model, data = await _download_newest(router, download, timeout_seconds)
    if model.last_update_number < accepted_count:
        logger.warning(
            "model version %d has only %d of the %d accepted updates; `bodega status` shows why",
            model.version,
            model.last_update_number,
            accepted_count,
        )
    return model, data


async def _wait_for_aggregation(router: Router, update_count: int) -> None:
    """Return once a version has `update_count` updates, or the aggregator has published none for a while."""
    min_update_number = 0
    while True:
        model = await router.call_leader(
            GetModelVersion(min_update_number, _AGGREGATION_WAIT_SECONDS),
            _AGGREGATION_WAIT_SECONDS + _LEDGER_TIMEOUT_SECONDS,
        )
        if model is None or not min_update_number <= model.last_update_number < update_count:
            return
        min_update_number = model.last_update_number + 1


async def download_newest_model(router: Router, timeout_seconds: float) -> tuple[ModelVersion, memoryview]:
    return await _download_newest(router, download_model, timeout_seconds)


async def _download_newest(
    router: Router, download: Callable[[Router, ModelVersion], Awaitable[ResultT]], timeout_seconds: float
) -> tuple[ModelVersion, ResultT]:
    start_time = asyncio.get_running_loop().time()
    missing_model = None
    try:
        async with asyncio.timeout(timeout_seconds) as timeout:
            while True:
                model = await router.call_leader(GetModelVersion(), _LEDGER_TIMEOUT_SECONDS)
                if model is None:
                    raise NotFoundError("no model version is published yet; is the aggregator running?")
                byte_count = sum(part.byte_count for part in model.slices)
                timeout.reschedule(start_time + timeout_seconds + byte_count / _MIN_BYTES_PER_SECOND)
                try:
                    return model, await download(router, model)
                except NotFoundError:
                    if model == missing_model:  # Otherwise a newer version may have replaced it.
                        raise
                    missing_model = model
    except TimeoutError:
        elapsed_seconds = asyncio.get_running_loop().time() - start_time
        raise OutcomeUnknownError(
            f"the stores did not deliver the model within {elapsed_seconds:.0f} s"
        ) from None
