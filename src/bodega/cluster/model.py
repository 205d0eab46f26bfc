"""Reading the newest model version as the operator."""

import asyncio
import logging

from bodega.cluster.directory import ClusterDirectory
from bodega.protocol.errors import NotFoundError, OutcomeUnknownError
from bodega.protocol.ledger_messages import GetLedgerSummary, GetModelVersion, ModelVersion
from bodega.protocol.tensors import Tensors, decode_tensors
from bodega.transport.router import Router
from bodega.transport.tensors import download_model

logger = logging.getLogger(__name__)

_LEDGER_TIMEOUT_SECONDS = 10.0
_AGGREGATION_WAIT_SECONDS = 20.0


async def fetch_model(cluster: ClusterDirectory) -> Tensors:
    return decode_tensors((await fetch_model_file(cluster))[1])


async def fetch_model_file(
    cluster: ClusterDirectory, timeout_seconds: float = 120.0
) -> tuple[ModelVersion, memoryview]:
    """Return the newest version as safetensors, once aggregation has caught up or stalled."""
    async with cluster.connect_as_operator() as router:
        accepted_count = (
            await router.call_leader(GetLedgerSummary(), _LEDGER_TIMEOUT_SECONDS)
        ).accepted_update_count
        await router.refresh_topology()
        await _wait_for_aggregation(router, accepted_count)
        model, data = await download_newest_model(router, timeout_seconds)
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
    missing_model = None
    try:
        async with asyncio.timeout(timeout_seconds):
            while True:
                model = await router.call_leader(GetModelVersion(), _LEDGER_TIMEOUT_SECONDS)
                if model is None:
                    raise NotFoundError("no model version is published yet; is the aggregator running?")
                try:
                    return model, await download_model(router, model)
                except NotFoundError:
                    if model == missing_model:  # Otherwise a newer version may have replaced it.
                        raise
                    missing_model = model
    except TimeoutError:
        raise OutcomeUnknownError(
            f"the stores did not deliver the model within {timeout_seconds:g} s"
        ) from None
