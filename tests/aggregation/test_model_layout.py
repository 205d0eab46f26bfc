import random

import numpy as np
import pytest
import safetensors.numpy

from bodega.protocol.limits import MAX_MODEL_BYTES
from bodega.protocol.model import slices
from bodega.protocol.model.slices import ModelLayout
from bodega.protocol.run.manifest import TensorSpec
from bodega.protocol.tensors import describe_tensors, encode_update, get_dtype
from bodega.transport.tensors import TensorReader
from bodega.transport.uploads import upload_blob
from tests.store.store_cluster import run_scenario


def create_tensors(generator, max_element_count):
    return {
        f"tensor {index}": np.arange(generator.choice((0, 1, generator.randrange(max_element_count)))).astype(
            generator.choice(("<f8", "<f4", "<f2", "<i4", "u1"))
        )
        for index in range(generator.randint(1, 8))
    }


@pytest.mark.parametrize("seed", range(30))
def test_slices_concatenate_to_the_model(monkeypatch, seed):
    monkeypatch.setattr(slices, "MIN_SLICE_BYTES", 16)
    tensors = create_tensors(random.Random(seed), 40)
    layout = ModelLayout(describe_tensors(tensors))
    blobs = []
    for index in range(len(layout.slices)):
        values = layout.select_slice(index, tensors)
        blobs.append(bytes(layout.encode_slice(index, values)))
        np.testing.assert_equal(layout.view_slice(index, blobs[-1]), values)
    np.testing.assert_equal(safetensors.numpy.load(b"".join(blobs)), tensors)
    assert all(0 < len(blob) <= 16 for blob in blobs[1:])


def test_large_models_have_bounded_slices():
    for byte_count, slice_count in [(2**31 + 2, 129), (2**34, 256), (MAX_MODEL_BYTES, 1024)]:
        assert len(ModelLayout({"weights": TensorSpec("BF16", [byte_count // 2])}).slices) == slice_count


def test_ranges_of_an_update_in_another_order_and_dtype_are_read_across_chunks(tmp_path, monkeypatch):
    monkeypatch.setattr(slices, "MIN_SLICE_BYTES", 2**20)
    generator = np.random.default_rng(0)
    model = {"a": generator.random(600_001, np.float32), "b": np.arange(300_000, dtype=np.int32)}
    delta = model | {"a": model["a"].astype(get_dtype("BF16"))}
    layout = ModelLayout(describe_tensors(model))

    async def scenario(cluster):
        await cluster.stop_process("store-0")
        cluster.config.model_schema.clear()
        cluster.config.model_schema.update(layout.schema)
        await cluster.start_store("store-0")
        blob = await upload_blob(cluster.member, "update.1.a", encode_update(delta, b"salt"))
        cluster.ledger.accept_update("a", blob.digest, receipt_stores=blob.receipt_stores)
        reader = TensorReader(cluster.node, "aggregator")
        for index, ranges in enumerate(layout.slices):
            values = await reader.read_ranges(cluster.ledger.updates[0].location, ranges)
            expected_values = layout.select_slice(index, delta)
            assert {name: (array.dtype, array.tobytes()) for name, array in values.items()} == {
                name: (array.dtype, array.tobytes()) for name, array in expected_values.items()
            }

    assert len(layout.slices) == 4
    run_scenario(tmp_path, scenario, store_count=1)
