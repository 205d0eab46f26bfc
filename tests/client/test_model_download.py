"""A member gets the model with its own updates, whatever the model's size."""

import asyncio

import numpy as np
import pytest
import safetensors.numpy

import bodega
from bodega.client.fake_trainer import FAKE_TENSOR_NAME
from bodega.client.models.model_copy import MAX_COPIED_BYTES
from bodega.cluster.model import fetch_model
from bodega.protocol.run.manifest import TagScheme
from bodega.protocol.tensors import get_dtype
from tests.cluster.commands import run_command


def test_finished_member_downloads_the_final_model(cluster, create_member, tmp_path):
    credentials, data = create_member("member", range(100))
    run_command("train", "--credentials", credentials, data, "--records-per-update", 10)
    output_path = tmp_path / "output" / "model.safetensors"
    with pytest.raises(bodega.InputError, match="existing directory"):
        bodega.download_model(credentials, output_path)
    np.arange(101, 1000).tofile(tokens_path := tmp_path / "tokens.bin")
    for other_path in (credentials, data, tokens_path):
        content = other_path.read_bytes()
        with pytest.raises(bodega.InputError, match="not overwritten"):
            bodega.download_model(credentials, other_path)
        assert other_path.read_bytes() == content
    output_path.parent.mkdir()
    output_path.touch()
    run_command("model", "download", "--credentials", credentials, "--output", output_path)
    assert list(output_path.parent.iterdir()) == [output_path]
    np.testing.assert_array_equal(
        safetensors.numpy.load_file(output_path)[FAKE_TENSOR_NAME],
        asyncio.run(fetch_model(cluster))[FAKE_TENSOR_NAME],
    )


def test_large_model_and_buffers_of_a_mean_run(start_new_cluster, tmp_path):
    initial = {
        "weight": np.zeros(MAX_COPIED_BYTES // 4 + 1, np.float32),
        "running_var": np.ones(2, np.float32),
    }
    safetensors.numpy.save_file(initial, tmp_path / "initial.safetensors")
    cluster = start_new_cluster(
        node_count=1,
        tag_scheme=TagScheme.SHARED_KEY,
        model_path=tmp_path / "initial.safetensors",
        upload_encoding="int4",  # It encodes a constant delta exactly.
        download_encoding="bf16",
    )
    credentials = cluster.add_member("member", tmp_path / "member.toml")
    with bodega.Client(credentials, bodega.Texts(["a", "b"]), tmp_path / "state") as client:
        for task_index, task in enumerate(client.iter_tasks(1)):
            weights = task.load_model()
            assert len(list(task.iter_batches())) == 1
            weights["weight"] += 1
            weights["running_var"] /= 2
            base = task.load_model()
            assert (base["weight"].astype(get_dtype("BF16")) == task_index).all()
            delta = {name: weights[name] - base[name] for name in weights}
            delta["weight"] = delta["weight"].round(5)  # The sum and the difference were rounded.
            with pytest.raises(bodega.InputError, match="buffer_names"):
                task.submit(delta, buffer_names=["missing"])
            assert task.submit(delta).accepted
        exported = client.download_model(tmp_path / "final.safetensors")
    final = safetensors.numpy.load_file(exported.path)
    assert (exported.update_count, set(final["weight"]), set(final["running_var"])) == (2, {2}, {0.25})
