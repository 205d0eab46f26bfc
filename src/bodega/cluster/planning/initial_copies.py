"""Gives an aggregator's node the initial model, or only a share of a large one."""

from collections.abc import Iterable
from pathlib import Path

from bodega.aggregation.initial_model import SHARE_DIRECTORY_NAME, format_slice_file_name, list_share_indexes
from bodega.client.models.model_files import map_file, write_model_file
from bodega.cluster.planning.plan import ClusterPlan
from bodega.protocol.digests import hash_blob
from bodega.protocol.model.slices import ModelLayout
from bodega.protocol.stores.buffers import BufferList, unmap_pages
from bodega.protocol.tensors import Tensors, view_tensors
from bodega.protocol.versions import CLUSTER_VERSION_6
from bodega.transport.service import INITIAL_MODEL_FILE_NAME

_MAX_COPIED_MODEL_BYTES = 2**30


def copy_initial_model(
    source: Path, plan: ClusterPlan, aggregator_nodes: list[str], node: str, node_directory: Path
) -> None:
    data, manifest = map_file(source), plan.manifest
    is_divided = len(data) > _MAX_COPIED_MODEL_BYTES and len(aggregator_nodes) > 2
    if not is_divided or manifest.initial_cluster_version < CLUSTER_VERSION_6:
        write_model_file(node_directory / INITIAL_MODEL_FILE_NAME, BufferList([data]), is_private=True)
        return
    layout = ModelLayout(plan.model_schema)
    indexes = list_share_indexes(len(layout.slices), sorted(aggregator_nodes), node)
    write_share(node_directory, manifest.initial_model_digest, layout, view_tensors(data), indexes)


def write_share(
    node_directory: Path, model_digest: bytes, layout: ModelLayout, tensors: Tensors, indexes: Iterable[int]
) -> None:
    """`tensors` needs only those that the slices with `indexes` overlap."""
    (directory := node_directory / SHARE_DIRECTORY_NAME).mkdir(mode=0o700, exist_ok=True)
    for index in indexes:
        data = layout.encode_slice(index, values := layout.select_slice(index, tensors))
        path = directory / format_slice_file_name(model_digest, index, hash_blob(data))
        write_model_file(path, data, is_private=True)
        unmap_pages(values.values())
