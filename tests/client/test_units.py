"""The client's data structures, its exports and the fake model."""

import collections
import contextlib
import inspect
import random
import subprocess
import sys

import numpy as np
import pytest

import bodega
from bodega.client.fake_trainer import FAKE_TENSOR_NAME, compute_fake_delta, create_fake_model
from bodega.client.pipeline.backlog import create_entries, split_by_shard
from bodega.client.pipeline.offset_filter import OffsetFilter
from bodega.client.pipeline.record_queue import BlockStore, RecordQueue
from bodega.client.state_directory import lock_state_directory
from bodega.protocol.records.offset_ranges import encode_offset_ranges
from bodega.protocol.records.tags import compute_shards


def create_random_entries(count, first_record_index=0):
    tags = np.random.default_rng(first_record_index).integers(0, 2**64, (count, 2), np.uint64)
    return create_entries(tags, first_record_index)


@pytest.mark.parametrize("max_memory_bytes", [0, 100_000, 2**30])
def test_record_queues_match_deques_whatever_spills(tmp_path, max_memory_bytes):
    generator = random.Random(1)
    with contextlib.closing(BlockStore(tmp_path, max_memory_bytes)) as store:
        pairs = [(RecordQueue(store), collections.deque()) for _ in range(3)]
        for step in range(300):
            queue, expected = generator.choice(pairs)
            count = generator.choice([0, 1, 100, 2048, 5000])
            entries = create_random_entries(count, step * 5000)
            operation = generator.choice(["append", "append", "prepend", "pop", "pop", "pop"])
            if operation == "append":
                queue.append_entries(entries)
                expected.extend(entries["record_index"].tolist())
            elif operation == "prepend":
                queue.prepend_entries(entries)
                expected.extendleft(entries["record_index"][::-1].tolist())
            else:
                popped = [expected.popleft() for _ in range(min(count, len(expected)))]
                assert queue.pop_entries(count)["record_index"].tolist() == popped
            assert len(queue) == len(expected)
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize("shard_count", [1, 7, 256, 300])
def test_split_by_shard_keeps_every_entry_in_order(shard_count):
    entries = create_random_entries(2000)
    shards = compute_shards(entries["tag"], shard_count)
    parts = dict(split_by_shard(entries, shard_count))
    assert set(parts) == set(shards.tolist())
    for shard, part in parts.items():
        assert part.tobytes() == entries[shards == shard].tobytes()


def test_offset_filter_passes_each_offset_once_in_any_order():
    offset_filter = OffsetFilter()
    for offsets, expected_indexes in [
        ([3, 4, 3], [0, 1]),
        ([], []),
        ([0, 4, 1, 2], [0, 2, 3]),
        ([0, 5], [1]),
    ]:
        won = create_entries(np.zeros((len(offsets), 2), np.uint64), 0)
        won["offset"] = offsets
        assert offset_filter.remove_duplicates(won)["record_index"].tolist() == expected_indexes
    offset_filter.record_acceptance([0, 1, 3])
    assert offset_filter.pop_done_duplicates()["offset"].tolist() == [3, 0]
    assert not len(offset_filter.pop_done_duplicates())


@pytest.mark.parametrize(("offsets", "expected"), [([7], [7, 8]), ([9, 1, 0, 8, 2, 5], [0, 3, 5, 6, 8, 10])])
def test_offsets_become_ranges(offsets, expected):
    assert np.frombuffer(encode_offset_ranges(np.array(offsets, np.uint32)), "<u4").tolist() == expected


def test_fake_delta_is_additive_keyed_and_normalized():
    def compute_vector(texts, seed=b"seed"):
        return compute_fake_delta(seed, texts)[FAKE_TENSOR_NAME]

    texts = ["", *map(str, range(2500))]
    assert (compute_vector(texts) == compute_vector(texts[:700]) + compute_vector(texts[700:])).all()
    assert (compute_vector(["e\u0301"]) == compute_vector(["\xe9"])).all()
    assert (compute_vector([""]) != compute_vector([""], b"other")).all()
    assert (compute_vector([]) == create_fake_model()[FAKE_TENSOR_NAME]).all()


def test_concurrent_runs_find_their_own_state_directory_in_any_order(tmp_path):
    with lock_state_directory(tmp_path, ["a"]) as first, lock_state_directory(tmp_path, ["b"]) as second:
        assert first == tmp_path != second
    with lock_state_directory(tmp_path, ["b"]) as directory, lock_state_directory(tmp_path, ["a"]) as other:
        assert (directory, other) == (second, first)
        with lock_state_directory(tmp_path, ["a"]) as third:
            assert third not in (first, second)


def test_state_directory_that_is_a_file_is_refused(tmp_path):
    (tmp_path / "file").touch()
    with (
        pytest.raises(bodega.InputError, match="state_directory"),
        lock_state_directory(tmp_path / "file", []),
    ):
        pass


def test_invalid_settings_are_refused():
    with pytest.raises(bodega.InputError, match="claim_tag_count=0"):
        bodega.ClientSettings(claim_tag_count=0)


def test_both_clients_show_the_same_parameters():
    assert inspect.signature(bodega.Client) == inspect.signature(bodega.AsyncClient)
    assert "state_directory" in inspect.signature(bodega.Client).parameters


def test_every_export_resolves():
    assert [getattr(bodega, name).__name__ for name in bodega.__all__] == sorted(bodega._EXPORT_MODULES)
    assert not hasattr(bodega, "Missing")


@pytest.mark.parametrize(
    ("module", "excluded_module"),
    [
        ("bodega.client.connection.renewal_process", "numpy"),
        ("bodega.client.blocking_client", "numba"),
        ("bodega.client.blocking_client", "ml_dtypes"),
    ],
)
def test_imports_stay_light(module, excluded_module):
    program = f"import sys, {module}; print({excluded_module!r} in sys.modules)"
    assert subprocess.check_output([sys.executable, "-c", program], text=True) == "False\n"
