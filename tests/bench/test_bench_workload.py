import numpy as np
import pytest

from bodega.bench.options import parse_cpu_list
from bodega.bench.workload import FIRST_UNIQUE_ID, RecordStream, compute_tags
from bodega.protocol.errors import InputError
from bodega.protocol.records.tags import compute_shards


@pytest.mark.parametrize("shard_count", [1, 6, 7, 4096])
def test_batch_has_distinct_tags_of_its_shard(shard_count):
    stream = RecordStream(0, shard_count, shared_fraction=0.9)
    for shard in {0, shard_count // 2, shard_count - 1}:
        tags = compute_tags(stream.draw_record_ids(shard, 16_384), shard_count)
        assert (compute_shards(tags, shard_count) == shard).all()
        assert len(np.unique(tags[:, 0])) == len(tags)


def test_only_a_third_of_the_occurrences_can_repeat():
    streams = [RecordStream(number, 6) for number in range(4)]
    record_ids = np.concatenate([stream.draw_record_ids(2, 1000) for stream in streams for _ in range(50)])
    distinct_ids, counts = np.unique(record_ids, return_counts=True)
    assert np.mean(record_ids < FIRST_UNIQUE_ID) == pytest.approx(1 / 3, abs=0.001)
    assert (counts[distinct_ids >= FIRST_UNIQUE_ID] == 1).all()
    assert counts[:100].mean() > 10 * counts[distinct_ids < FIRST_UNIQUE_ID][-100:].mean()


@pytest.mark.parametrize("text", ["", "a", "1-0", "0-", "-1", "0-99999"])
def test_invalid_cpu_list_is_rejected(text):
    with pytest.raises(InputError, match="not a list of CPUs"):
        parse_cpu_list(text)
