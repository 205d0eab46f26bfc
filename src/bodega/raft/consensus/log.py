"""The in-memory view of a log: every entry's term and size, and the most recent entries."""

from bisect import bisect_left, bisect_right
from collections import deque
from collections.abc import Sequence

from bodega.protocol.errors import InvariantError
from bodega.raft.messages import Entry, LogBase, LogPosition, Membership

_LOADED_RANGE_COUNT = 6


class Log:
    """Invariant: base.index <= durable_index <= written_index <= last_index."""

    def __init__(self, base: LogBase) -> None:
        self.reset(base)

    def reset(self, base: LogBase) -> None:
        self.base = base
        self.last_index = base.index
        self.written_index = base.index  # Handed to the disk, perhaps not yet synced.
        self.durable_index = base.index
        # The memberships up to here are known to be committed. Unlike the commit index, it is stored.
        self.committed_membership_index = base.index
        # Set when get_entries needs an evicted entry; the driver answers with add_loaded_entries.
        self.missing_index: int | None = None
        # Both lists start at base.index; the second holds cumulative sizes.
        self._terms = [base.term]
        self._end_offsets = [0]
        self._memberships = [(base.index, base.membership)]
        self._cached_entries: list[Entry] = []  # A suffix of the log.
        self._loaded_ranges: deque[tuple[int, list[Entry]]] = deque(maxlen=_LOADED_RANGE_COUNT)

    @property
    def position(self) -> LogPosition:
        return self._terms[-1], self.last_index

    @property
    def durable_position(self) -> LogPosition:
        return self.get_term(self.durable_index), self.durable_index

    @property
    def membership(self) -> Membership:
        """The newest membership, which is in force whether or not it is committed."""
        return self._memberships[-1][1]

    @property
    def membership_index(self) -> int:
        return self._memberships[-1][0]

    def get_term(self, index: int) -> int:
        if not self.base.index <= index <= self.last_index:
            raise InvariantError(f"{index=} is outside the log [{self.base.index}, {self.last_index}]")
        return self._terms[index - self.base.index]

    def get_base_at(self, index: int) -> LogBase:
        term = self.get_term(index)
        membership = next(value for start, value in reversed(self._memberships) if start <= index)
        return LogBase(index, term, membership)

    def has_entry(self, index: int, term: int) -> bool:
        """Compacted entries are committed, so they match those of any up-to-date log."""
        return index < self.base.index or (index <= self.last_index and self.get_term(index) == term)

    def find_possible_match(self, index: int, term: int) -> int:
        """Return the last index up to `index` whose term is at most `term`, or base.index."""
        candidate_index = self.base.index + bisect_right(self._terms, term) - 1
        return max(self.base.index, min(index, candidate_index))

    def count_bytes(self, after_index: int, last_index: int) -> int:
        start = self.base.index
        return self._end_offsets[max(last_index - start, 0)] - self._end_offsets[max(after_index - start, 0)]

    def find_suffix_start(self, byte_count: int) -> int:
        """Return the first index after which the log holds at most `byte_count` bytes."""
        return self.base.index + bisect_left(self._end_offsets, self._end_offsets[-1] - byte_count)

    def get_entries(self, first_index: int, last_index: int, max_bytes: int) -> list[Entry]:
        """Return a prefix of the range: at least one entry, or none if it must be loaded first."""
        offset_limit = self._end_offsets[first_index - 1 - self.base.index] + max_bytes
        size_limit_index = self.base.index + bisect_right(self._end_offsets, offset_limit) - 1
        entry_count = max(first_index, min(last_index, size_limit_index)) - first_index + 1
        start = first_index - (self.last_index - len(self._cached_entries) + 1)
        if start >= 0:
            return self._cached_entries[start : start + entry_count]
        for range_index, entries in self._loaded_ranges:
            start = first_index - range_index
            if 0 <= start < len(entries):
                return entries[start : start + entry_count]
        if self.missing_index is None:
            self.missing_index = first_index
        return []

    def add_loaded_entries(self, first_index: int, entries: list[Entry]) -> None:
        """Cache entries read from disk, unless the log replaced them during the read."""
        self.missing_index = None
        if entries and self.has_entry(first_index + len(entries) - 1, entries[-1].term):
            self._loaded_ranges.append((first_index, entries))

    def append_entries(self, entries: Sequence[Entry]) -> None:
        for entry in entries:
            self.last_index += 1
            self._terms.append(entry.term)
            self._end_offsets.append(self._end_offsets[-1] + entry.byte_count)
            if (membership := entry.membership) is not None:
                previous = self.membership
                if (membership.voters, membership.learners) != (previous.voters, previous.learners):
                    # A leader changes the members only after the previous membership is committed.
                    self.record_commit(self.membership_index)
                if len(previous.voters) == 1 < len(membership.voters) and membership.markers:
                    # A sole voter sends this entry only once it is durable, so every later leader has it.
                    self.record_commit(self.last_index)
                self._memberships.append((self.last_index, membership))
        self._cached_entries += entries

    def record_commit(self, index: int) -> None:
        self.committed_membership_index = max(self.committed_membership_index, index)

    def truncate_after(self, index: int) -> None:
        del self._cached_entries[max(0, len(self._cached_entries) - (self.last_index - index)) :]
        del self._terms[index - self.base.index + 1 :]
        del self._end_offsets[index - self.base.index + 1 :]
        while self._memberships[-1][0] > index:
            self._memberships.pop()
        self._loaded_ranges.clear()
        self.last_index = index
        self.written_index = min(self.written_index, index)
        self.durable_index = min(self.durable_index, index)
        self.committed_membership_index = min(self.committed_membership_index, index)

    def evict_entries(self, cache_bytes: int, last_unneeded_index: int = 0) -> None:
        """Entries up to `last_unneeded_index` could serve only a new leader, so fewer of them are kept."""
        last_unneeded_index = min(last_unneeded_index, self.find_suffix_start(cache_bytes // 16))
        last_evicted_index = min(
            self.durable_index, max(last_unneeded_index, self.find_suffix_start(cache_bytes))
        )
        del self._cached_entries[: max(0, len(self._cached_entries) - (self.last_index - last_evicted_index))]

    def evict_loaded_range(self) -> None:
        if self._loaded_ranges:
            self._loaded_ranges.popleft()

    def compact(self, index: int) -> None:
        base = self.get_base_at(index)
        del self._terms[: index - self.base.index]
        del self._end_offsets[: index - self.base.index]
        self._memberships = [(index, base.membership), *(m for m in self._memberships if m[0] > index)]
        self.base = base
