"""The benchmark's records, as integer ids and tags. Other systems can be given the same load.

A record's id modulo the shard count is its shard. Ids below `FIRST_UNIQUE_ID` are shared records, which
every stream draws with Zipf popularity. Each higher id occurs once, in one stream, except that ids from
`FIRST_PRELOADED_ID` are done before the run and drawn uniformly.
"""

import math

import numpy as np
import numpy.typing as npt

IdArray = npt.NDArray[np.uint64]

SHARED_RECORD_COUNT = 10_000_000
FIRST_UNIQUE_ID = 2**32
FIRST_PRELOADED_ID = 2**62

# A shard's record of rank r has weight 1 / (r + offset). The offset flattens the head, because a client
# removes its own duplicates and so asks for even the most popular record only once per claim.
_ZIPF_RANK_OFFSET = 100
_STREAM_ID_COUNT = 2**40


def compute_tags(record_ids: IdArray, shard_count: int) -> npt.NDArray[np.uint64]:
    """Return one pseudorandom tag per id, in shard `id % shard_count`. The mapping is injective."""
    tags = np.empty((len(record_ids), 2), np.uint64)
    tags[:, 0] = first_words = _mix_words(record_ids)
    shard_width = (2**32 // shard_count - 1) << 32
    shard_starts = np.array(
        [-(-(shard << 32) // shard_count) << 32 for shard in range(shard_count)], np.uint64
    )
    tags[:, 1] = shard_starts[record_ids % np.uint64(shard_count)] + _mix_words(first_words) % np.uint64(
        shard_width
    )
    return tags


def compute_preloaded_ids(rows: npt.NDArray[np.int64], shard: int, shard_count: int) -> IdArray:
    return ((rows + (FIRST_PRELOADED_ID // shard_count + 1)) * shard_count + shard).view(np.uint64)


def _mix_words(words: IdArray) -> IdArray:
    """The output function of SplitMix64, a bijection."""
    words = words + np.uint64(0x9E3779B97F4A7C15)
    words = (words ^ (words >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    words = (words ^ (words >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return words ^ (words >> np.uint64(31))


class RecordStream:
    """An endless, seeded corpus. Streams with different numbers have only shared records in common."""

    def __init__(
        self, stream_number: int, shard_count: int, shared_fraction: float = 1 / 3, seed: int = 0
    ) -> None:
        self._shard_count = shard_count
        self._shared_fraction = shared_fraction
        self._generator = np.random.default_rng([seed, stream_number])
        self._next_unique_row = (stream_number + 1) * _STREAM_ID_COUNT // shard_count
        self._log_rank_range = math.log1p(SHARED_RECORD_COUNT / shard_count / _ZIPF_RANK_OFFSET)

    def draw_record_ids(self, shard: int, record_count: int) -> IdArray:
        """Return distinct ids of one shard in random order."""
        shared_count = int(record_count * self._shared_fraction + self._generator.random())
        unique_count = record_count - shared_count
        rows = np.empty(record_count, np.uint64)
        rows[:unique_count] = np.arange(self._next_unique_row, self._next_unique_row + unique_count)
        self._next_unique_row += unique_count
        # One draw per quantile gives ascending ranks, and adding the position makes them distinct.
        positions = np.arange(shared_count)
        quantiles = (positions + self._generator.random(shared_count)) / max(shared_count, 1)
        rows[unique_count:] = _ZIPF_RANK_OFFSET * np.expm1(quantiles * self._log_rank_range) + positions
        self._generator.shuffle(rows)
        return rows * np.uint64(self._shard_count) + np.uint64(shard)

    def draw_preloaded_ids(self, shard: int, record_count: int, preload_count: int) -> IdArray:
        rows = self._generator.integers(preload_count // self._shard_count, size=record_count)
        return compute_preloaded_ids(rows, shard, self._shard_count)
