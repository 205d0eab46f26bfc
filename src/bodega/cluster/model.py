"""Reading the newest model version as the operator."""

from bodega.client.models.model_export import download_final_model, download_newest_version
from bodega.cluster.directory import ClusterDirectory
from bodega.protocol.ledger_messages import ModelVersion
from bodega.protocol.tensors import Tensors, decode_tensors
from bodega.transport.router import Router
from bodega.transport.tensors import download_model


async def fetch_model(cluster: ClusterDirectory) -> Tensors:
    return decode_tensors((await fetch_model_file(cluster))[1])


async def fetch_model_file(cluster: ClusterDirectory) -> tuple[ModelVersion, memoryview]:
    """Return the newest version as safetensors, once aggregation has caught up or stalled."""
    async with cluster.connect_as_operator() as router:
        return await download_final_model(router, download_model)


async def download_newest_model(router: Router, timeout_seconds: float) -> tuple[ModelVersion, memoryview]:
    return await download_newest_version(router, download_model, timeout_seconds)
