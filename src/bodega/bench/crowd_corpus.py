"""The records of the crowd's members. A record's text is its id."""

import dataclasses
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import numpy.typing as npt

from bodega.bench.workload import IdArray, compute_preloaded_ids, compute_tags
from bodega.protocol.records.tags import TagArray


class CorpusSpec(msgspec.Struct, frozen=True):
    record_count: int  # Per client.
    shared_pool_size: int
    shared_fraction: float
    seed: int
    preloaded_pool_size: int = 0  # Records are also drawn uniformly from this many preloaded ones.
    preloaded_fraction: float = 0.0
    first_shared_id: int = 0
    is_mirror: bool = False  # Every client then has the same `record_count` records, from `first_shared_id`.


@dataclasses.dataclass
class _Records:
    texts: list[str]
    rows: tuple[dict[str, Any], ...] = ()

    def check_records(self, indexes: slice) -> None:
        pass


def draw_record_ids(number: int, spec: CorpusSpec, shard_count: int) -> IdArray:
    """Return the corpus of client `number`. Shared records have log-uniform popularity (Zipf's law)."""
    if spec.is_mirror:
        return np.arange(spec.record_count, dtype=np.uint64) + np.uint64(spec.first_shared_id)
    generator = np.random.default_rng([spec.seed, number])
    shared_count = int(spec.record_count * spec.shared_fraction)
    shared_ids = (spec.shared_pool_size ** generator.random(shared_count)).astype(np.uint64)
    shared_ids += np.uint64(spec.first_shared_id)
    preloaded_count = int(spec.record_count * spec.preloaded_fraction)
    pool_size = spec.preloaded_pool_size // shard_count * shard_count
    indexes = generator.choice(pool_size, preloaded_count, replace=False, shuffle=False)
    preloaded_ids = compute_preloaded_ids(np.zeros(1, np.int64), 0, shard_count) + indexes.astype(np.uint64)
    unique_count = spec.record_count - shared_count - preloaded_count
    unique_ids = np.arange(unique_count, dtype=np.uint64) + np.uint64((number + 1) << 40)
    return generator.permutation(np.concatenate([shared_ids, preloaded_ids, unique_ids]))


class TaggedCorpus:
    def __init__(self, number: int, spec: CorpusSpec, shard_count: int) -> None:
        self._record_ids = draw_record_ids(number, spec, shard_count)
        self._shard_count = shard_count

    async def iter_tags(self) -> AsyncIterator[TagArray]:
        yield compute_tags(self._record_ids, self._shard_count)

    def read_records(self, record_indexes: npt.NDArray[np.integer[Any]]) -> _Records:
        return _Records(list(map(str, self._record_ids[record_indexes].tolist())))

    def count_distinct_records(self) -> int:
        return len(np.unique(self._record_ids))

    def close(self) -> None:
        pass


def write_text_corpus(path: Path, record_ids: IdArray) -> None:
    with path.open("w") as file:
        file.writelines(f'{{"text": "{record_id}"}}\n' for record_id in record_ids.tolist())
