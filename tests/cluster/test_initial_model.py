"""The initial model reaches version 0 whole, with its metadata."""

import asyncio
import json
import shutil
import subprocess
import sys
from unittest.mock import AsyncMock

import msgspec
import numpy as np
import pytest

from bodega.aggregation.slice_worker import SliceWorker
from bodega.cli import lifecycle
from bodega.cluster.audit.checks import audit_cluster
from bodega.cluster.initialize import ClusterOptions, initialize_cluster
from bodega.cluster.model import fetch_model
from bodega.cluster.planning.initial_model import load_initial_model
from bodega.migrations.cluster.initial_version import check_initial_copies, check_initial_version
from bodega.protocol.errors import InputError
from bodega.protocol.model.aggregator_messages import FoldSlice
from bodega.protocol.model.model_metadata import BUFFER_NAMES_KEY, TRAINABLE_COUNT_KEY
from bodega.protocol.model.slices import MIN_SLICE_BYTES
from bodega.protocol.tensors import encode_tensors
from bodega.transport.service import INITIAL_MODEL_FILE_NAME
from tests.store.store_cluster import run_scenario


def write_shards(directory, metadata_by_name, index_metadata=None):
    for name, metadata in metadata_by_name.items():
        (directory / f"{name}.safetensors").write_bytes(encode_tensors({name: np.ones(4)}, metadata))
    weight_map = {name: f"{name}.safetensors" for name in metadata_by_name}
    index = {"metadata": index_metadata, "weight_map": weight_map}
    (directory / "model.safetensors.index.json").write_text(json.dumps(index))


def test_metadata_of_the_shards_and_the_index_is_merged(tmp_path):
    shards = {"a": {BUFFER_NAMES_KEY: '["a"]'}, "b": {TRAINABLE_COUNT_KEY: "4"}, "c": {"format": "pt"}}
    write_shards(tmp_path, shards, {"total_size": 96, BUFFER_NAMES_KEY: ["c"]})
    model = load_initial_model(tmp_path)
    assert model.metadata == {BUFFER_NAMES_KEY: '["a","c"]', TRAINABLE_COUNT_KEY: "4"}
    assert model.norms.total == 2


@pytest.mark.parametrize(
    ("metadata", "expected_message"),
    [
        ({TRAINABLE_COUNT_KEY: "5"}, "differs"),
        ({BUFFER_NAMES_KEY: '["c"]'}, "not one of its tensors"),
        ({BUFFER_NAMES_KEY: "a"}, "JSON array"),
    ],
)
def test_invalid_metadata_is_refused(tmp_path, metadata, expected_message):
    write_shards(tmp_path, {"a": {TRAINABLE_COUNT_KEY: "4"}, "b": metadata})
    with pytest.raises(InputError, match=expected_message):
        load_initial_model(tmp_path)


def test_damaged_copy_does_not_become_version_0(tmp_path):
    async def scenario(cluster):
        path = tmp_path / INITIAL_MODEL_FILE_NAME
        directory = initialize_cluster(tmp_path / "cluster", ClusterOptions(model_path=path))
        manifest = directory.read_config().plan.manifest
        cluster.config = msgspec.structs.replace(cluster.config, manifest=manifest)
        worker, data = SliceWorker(cluster._create_context("aggregator", None)), path.read_bytes()
        path.write_bytes(data[:-1] + b"\x01")
        with pytest.raises(InputError, match="does not match"):
            await worker.fold_slice(FoldSlice(None, [], 0))
        path.write_bytes(data)
        assert (await worker.fold_slice(FoldSlice(None, [], 0))).weights.byte_count == len(data)

    run_scenario(tmp_path, scenario)


def prepare_run_without_digest(tmp_path, monkeypatch, is_damaged):
    """Return a model's path. `init` then writes no digest, and may damage the aggregator's copy."""

    def map_copy(path):
        data = path.read_bytes()
        return data[:-8] + bytes(8) if is_damaged else data

    monkeypatch.setattr("bodega.cluster.initialize.hash_blob", lambda _: b"")
    monkeypatch.setattr("bodega.cluster.planning.initial_copies.map_file", map_copy)
    (path := tmp_path / "model.safetensors").write_bytes(
        encode_tensors({"a": np.ones(MIN_SLICE_BYTES // 8 + 9)})
    )
    return path


@pytest.mark.parametrize("is_damaged", [False, True])
def test_audit_and_export_find_a_damaged_version_0_in_a_run_without_a_digest(
    start_new_cluster, tmp_path, monkeypatch, is_damaged
):
    path = prepare_run_without_digest(tmp_path, monkeypatch, is_damaged)
    cluster = start_new_cluster(node_count=1, shard_count=1, tag_scheme="shared-key", model_path=path)
    asyncio.run(fetch_model(cluster))
    for arguments in (
        ["audit"],
        ["model", "export", "--output", tmp_path / "export.safetensors"],
    ):
        command = [sys.executable, "-m", "bodega", *arguments, cluster.path]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        assert bool(result.returncode) == ("version 0 differs" in result.stdout + result.stderr) == is_damaged


def test_first_start_of_a_run_without_a_digest_refuses_a_damaged_copy(tmp_path, monkeypatch):
    def start_cluster():
        lifecycle.start_cluster.callback(cluster, detach=True, timeout_seconds=0)

    path = prepare_run_without_digest(tmp_path, monkeypatch, is_damaged=True)
    cluster = initialize_cluster(tmp_path / "cluster", ClusterOptions(model_path=path))
    monkeypatch.setattr("bodega.cluster.launcher.launch_cluster", launch_cluster := AsyncMock())
    with pytest.raises(InputError, match="differs from"):
        start_cluster()
    (blob_directory := cluster.get_node_directory("server-1") / "data/server-1-store/blobs").mkdir(
        parents=True
    )
    start_cluster()  # A run that has started may not need the copy any more.
    blob_directory.rmdir()
    shutil.copy(cluster.path / INITIAL_MODEL_FILE_NAME, cluster.get_node_directory("aggregator"))
    start_cluster()
    assert launch_cluster.await_count == 2


def test_audit_refuses_a_damaged_copy_before_version_0_is_published(tmp_path, monkeypatch):
    path = prepare_run_without_digest(tmp_path, monkeypatch, is_damaged=True)
    options = ClusterOptions(node_count=1, shard_count=1, model_path=path)
    cluster = initialize_cluster(tmp_path / "cluster", options)
    with pytest.raises(InputError, match="differs from"):
        asyncio.run(audit_cluster(cluster))
    with pytest.raises(InputError, match="differs from"):  # The audit does not count as the first start.
        check_initial_copies(cluster)
    router = AsyncMock(**{"call_leader.return_value": []})
    with pytest.raises(InputError, match="differs from"):
        asyncio.run(check_initial_version(cluster, router))
    shutil.copy(cluster.path / INITIAL_MODEL_FILE_NAME, cluster.get_node_directory("aggregator"))
    asyncio.run(check_initial_version(cluster, router))
