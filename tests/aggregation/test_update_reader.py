import asyncio
import collections
import types
from random import Random
from unittest import mock

import numpy as np
import pytest

from bodega.aggregation import update_reader
from bodega.aggregation.folding import UpdateAccumulator
from bodega.codec.deltas import decode_delta, encode_delta
from bodega.codec.sampling import list_sampled_indexes, sample_update
from bodega.protocol.blobs import BlobLocation
from bodega.protocol.model import slices
from bodega.protocol.model.sampled_blocks import UNSAMPLED, Sampling
from bodega.protocol.run.manifest import Aggregation, Encoding
from bodega.protocol.stores.store_messages import BlobChunk
from bodega.protocol.tensors import describe_tensors, view_update
from bodega.protocol.topology import ProcessInfo, ProcessRole, Topology
from bodega.transport.chunk_window import MAX_TRANSFER_CHUNKS, ChunkWindow
from bodega.transport.progress import ProgressTable
from bodega.transport.tensors import TensorReader
from tests.aggregation.test_folding import create_rounds

MODEL = {
    "a": np.zeros(70_001, np.float32),
    "b": np.zeros(3, np.float32),
    "c": np.zeros((3, 100), np.float32),
    "d": np.zeros(40_000, np.float32),
    "empty": np.zeros(0, np.float32),
    "wide": np.zeros(5),
}
SCHEMA = describe_tensors(MODEL)


class MemoryBlobReader:
    def __init__(self):
        self.blobs, self.header_read_counts = {}, collections.Counter()
        self.window = ChunkWindow()
        self.window.chunk_count = MAX_TRANSFER_CHUNKS

    async def read_prefix(self, location, byte_count):
        self.header_read_counts[location] += 1
        await asyncio.sleep(0)
        return BlobChunk(len(self.blobs[location]), self.blobs[location][:byte_count])

    async def iter_chunks(self, ranges):
        for location, start, stop in ranges:
            yield BlobChunk(len(self.blobs[location]), self.blobs[location][start:stop])


def create_update(blob_reader, number, encoding, divisor=1):
    """Return the accepted update and its decoded deltas. Without `encoding` it is lost."""
    random, seed, tensors = np.random.default_rng(number), bytes([number]), {}
    for name, values in MODEL.items() if encoding else ():
        delta = random.normal(size=values.shape).astype(values.dtype)
        tensors[name] = encode_delta(name, delta, SCHEMA[name], encoding, seed)
    location = BlobLocation(f"update.1.{number}", seed)
    update = view_update(tensors, seed * number, (), seed)
    deltas = {name: decode_delta(name, data, MODEL[name].size, seed) for name, data in tensors.items()}
    if (sampling := Sampling(divisor, number % divisor)) != UNSAMPLED:
        update = sample_update(update, sampling, seed)
        for name in ("a", "c", "d"):
            is_sampled = np.isin(
                np.arange(MODEL[name].size) // 256, list_sampled_indexes(name, len(tensors[name]), sampling)
            )
            deltas[name] *= divisor * is_sampled
    blob_reader.blobs[location] = bytes(update)
    return types.SimpleNamespace(location=location, is_lost=encoding is None), deltas


@pytest.mark.parametrize("slice_bytes", [2**17, 2**23])
def test_batches_of_mixed_encodings_fold_like_their_decoded_deltas(monkeypatch, slice_bytes):
    monkeypatch.setattr(slices, "MIN_SLICE_BYTES", slice_bytes)
    layout, tensor_reader = slices.ModelLayout(SCHEMA), TensorReader(mock.Mock(), "node")
    tensor_reader.blob_reader = blob_reader = MemoryBlobReader()
    encodings = [*[Encoding.ROTATED2] * 5, None, Encoding.ROTATED4, Encoding.EXACT, Encoding.INT4] * 2
    formats = [(encoding, 1) for encoding in encodings]
    formats += [(Encoding.ROTATED2, divisor) for divisor in (4, 4, 4, 32, 1, 32, 32, 2, 4)]
    updates, deltas = zip(
        *(create_update(blob_reader, number, *part) for number, part in enumerate(formats)), strict=True
    )
    weights = create_rounds([0.25] * 4, 7)[: len(updates)]
    reader = update_reader.UpdateReader(tensor_reader, layout, Aggregation.MEAN)

    async def fold_slice(index):
        accumulator, remaining_weights = (
            UpdateAccumulator(layout.select_slice(index, MODEL), {}),
            iter(weights),
        )
        async for batch in reader.iter_batches(updates, index, lambda: None):
            accumulator.add_updates(batch, [next(remaining_weights) for _ in batch])
        return accumulator.compute_version()[0]

    async def fold_slices():
        return await asyncio.gather(*map(fold_slice, range(len(layout.slices))))

    reference = UpdateAccumulator({name: values.ravel() for name, values in MODEL.items()}, {})
    for delta, weight in zip(deltas, weights, strict=True):
        reference.add_update(delta, weight)
    expected, results = reference.compute_version()[0], asyncio.run(fold_slices())
    for index, result in enumerate(results):
        for name, values in layout.select_slice(index, expected).items():
            np.testing.assert_allclose(result[name], values, atol=1e-5)
    assert set(blob_reader.header_read_counts.values()) == {1}
    monkeypatch.setattr(update_reader, "_BATCH_BYTES", 1)
    np.testing.assert_equal(asyncio.run(fold_slices()), results)


@pytest.mark.parametrize(("window_chunk_count", "expected_count"), [(1, 1), (MAX_TRANSFER_CHUNKS, 4)])
def test_later_batches_overlap_a_slow_read_unless_the_link_is_slow(
    monkeypatch, window_chunk_count, expected_count
):
    monkeypatch.setattr(slices, "MIN_SLICE_BYTES", 2**17)
    monkeypatch.setattr(update_reader, "_BATCH_BYTES", 1)
    tensor_reader, started_ranges, started_counts = TensorReader(mock.Mock(), "node"), [], []

    class SlowBlobReader(MemoryBlobReader):
        async def iter_chunks(self, ranges):
            started_ranges.append(ranges)
            for _ in range(100):
                await asyncio.sleep(0)
            started_counts.append(len(started_ranges))
            async for chunk in super().iter_chunks(ranges):
                yield chunk

    tensor_reader.blob_reader = blob_reader = SlowBlobReader()
    blob_reader.window.chunk_count = window_chunk_count
    updates = [create_update(blob_reader, number, Encoding.EXACT)[0] for number in range(8)]
    reader = update_reader.UpdateReader(tensor_reader, slices.ModelLayout(SCHEMA), Aggregation.MEAN)

    async def read_batches():
        return [batch async for batch in reader.iter_batches(updates, 0, lambda: None)]

    assert len(asyncio.run(read_batches())) == len(updates)
    assert started_counts[0] == expected_count


@pytest.mark.parametrize(
    ("stores", "expected_store"), [(("b1", "a2", "a1"), "a1"), (("b1", "a2", "c1"), "a2")]
)
def test_an_aggregator_reads_from_the_nearest_copy(stores, expected_store):
    def start_call(*_):
        return asyncio.create_task(asyncio.sleep(0, mock.MagicMock()))

    router = mock.Mock(start_call=mock.Mock(side_effect=start_call), progress=ProgressTable(lambda _: None))
    router.runtime.random = Random(0)
    router.health = types.SimpleNamespace(rank_peers=list, is_suspect=lambda _: False)
    processes = {
        name: ProcessInfo(name, name, ProcessRole.STORE, "", "", zone=name[0]) for name in ("a1", *stores)
    }
    router.topology = Topology(1, processes, {})
    reader = TensorReader(router, "a1").blob_reader
    for _ in range(20):
        asyncio.run(reader.read_prefix(BlobLocation("update.1.1", bytes(32), stores), 1))
    assert {call.args[0] for call in router.start_call.call_args_list} == {expected_store}
