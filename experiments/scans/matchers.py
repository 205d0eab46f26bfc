"""Ways to skip the passages of a scan that have OCR errors. journal/scans.md has their results.

A matcher stands for the registry and for the members' rule. It sees one document at a time, after all earlier
ones are done. An unkeyed hash stands for the keyed tag, which matches the same texts.
"""

import functools
import itertools
from collections import defaultdict
from dataclasses import dataclass

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

CONFUSIONS = str.maketrans("l1je0ufby", "iiiconshv")  # Symbols that OCR confuses become one.
MIN_ANCHOR_LENGTH = 30
SKETCH_MULTIPLIERS = np.random.default_rng(0).integers(2**31, size=(256, 1), dtype=np.uint32) * 2 + 1


def hash_grams(symbols, length):
    """Return a hash for each start of `length` symbols."""
    codes = np.frombuffer(symbols.translate(CONFUSIONS).encode("utf-32-le"), np.uint32).astype(np.uint64)
    hashes = np.zeros(max(0, len(codes) - length + 1), np.uint64)
    for index in range(length):
        hashes = (hashes ^ hashes >> 29 ^ codes[index : index + len(hashes)]) * 0x9E3779B97F4A7C15
    return (hashes >> 32).astype(np.uint32)


def get_symbols(document, start, end):
    return document.symbols[document.offsets[start] : document.offsets[end]]


@functools.lru_cache(2**19)
def select_windows(symbols, count, length):
    """Return up to `count` windows, which start at the smallest 4-grams and lie apart."""
    hashes, windows = hash_grams(symbols[: max(4, len(symbols) - length + 4)], 4), []
    distance = max(1, min(length, len(hashes) // (2 * count)))
    while len(windows) < count and len(hashes) and hashes[start := int(hashes.argmin())] < 2**32 - 1:
        windows.append(symbols[start : start + length].translate(CONFUSIONS))
        hashes[max(0, start - distance + 1) : start + distance] = 2**32 - 1
    return windows


@functools.lru_cache(2**19)
def compute_sketch(symbols):
    """Return a one-bit MinHash. Two sketches differ in (1 - Jaccard similarity) / 2 of their 256 bits."""
    minima = (SKETCH_MULTIPLIERS * hash_grams(symbols, 4)).min(axis=1, initial=2**32 - 1)
    return int.from_bytes(np.packbits(np.bitwise_count(minima) & 1))


def compute_distance(first, second):
    return (compute_sketch(first) ^ compute_sketch(second)).bit_count()


def mark_chains(is_anchor, max_gap_count, min_chain_count):
    """Return whether each passage lies in a chain of `min_chain_count` anchors."""
    indexes, is_chained = np.flatnonzero(is_anchor), np.zeros(len(is_anchor), bool)
    for chain in np.split(indexes, np.flatnonzero(np.diff(indexes) > max_gap_count + 1) + 1):
        if len(chain) >= min_chain_count:
            is_chained[chain[0] : chain[-1]] = True
    return is_chained


@dataclass
class EqualPassages:
    """What a run of passages does."""

    def select_skipped(self, document, is_done):
        """Return whether each passage is skipped. The items of done passages are ignored."""
        return np.zeros(len(is_done), bool)

    def publish_passages(self, document, is_trained, is_skipped):
        """Store what the update of the trained passages adds to the registry, apart from their tags."""


@dataclass
class Gaps(EqualPassages):
    """Skips whatever lies between done passages, without evidence that any member has trained it."""

    max_gap_count: int = 16
    min_chain_count: int = 16
    min_anchor_length: int = 0

    def select_skipped(self, document, is_done):
        is_anchor = is_done & (np.diff(document.offsets) >= self.min_anchor_length)
        return mark_chains(is_anchor, self.max_gap_count, self.min_chain_count)


@dataclass
class Bands(EqualPassages):
    """Locality-sensitive hashing. A server keeps sketches under band tags, and compares them."""

    band_count: int = 4
    radius: int = 28
    min_length: int = 96
    compares_numbers: bool = False

    def __post_init__(self):
        self.buckets = defaultdict(list)

    def _iter_bands(self, document, is_selected):
        for index in np.flatnonzero(is_selected & (np.diff(document.offsets) >= self.min_length)):
            symbols = get_symbols(document, index, index + 1)
            numbers = document.numbers[index] if self.compares_numbers else ()
            for window in select_windows(symbols, self.band_count, 32):
                yield index, symbols, self.buckets[window, numbers]

    def select_skipped(self, document, is_done):
        is_skipped = np.zeros(len(is_done), bool)
        for index, symbols, bucket in self._iter_bands(document, ~is_done):
            is_skipped[index] |= any(compute_distance(symbols, other) <= self.radius for other in bucket[:64])
        return is_skipped

    def publish_passages(self, document, is_trained, is_skipped):
        for _, symbols, bucket in self._iter_bands(document, is_trained):
            bucket.append(symbols)


@dataclass
class FingerprintedGaps(EqualPassages):
    """Skips a passage in a chain if one of its fingerprints is done. Those are ordinary tags."""

    fingerprint_count: int = 1
    window_length: int = 24
    min_chain_count: int = 16
    compares_numbers: bool = True

    def __post_init__(self):
        self.tags = set()

    def _list_tags(self, document, index):
        windows = select_windows(
            get_symbols(document, index, index + 1), self.fingerprint_count, self.window_length
        )
        return [(window, document.numbers[index] if self.compares_numbers else ()) for window in windows]

    def select_skipped(self, document, is_done):
        is_anchor = is_done & (np.diff(document.offsets) >= MIN_ANCHOR_LENGTH)
        is_skipped = mark_chains(is_anchor, 32, self.min_chain_count) & ~is_done
        for index in np.flatnonzero(is_skipped):
            is_skipped[index] = not self.tags.isdisjoint(self._list_tags(document, index))
        return is_skipped

    def publish_passages(self, document, is_trained, is_skipped):
        for index in np.flatnonzero(is_trained):
            self.tags.update(self._list_tags(document, index))


def measure_longest_run(is_set):
    return int(np.diff(np.flatnonzero(np.concatenate([[True], ~is_set, [True]]))).max()) - 1


@dataclass
class Chunks(EqualPassages):
    """Skips a passage in a chain if done chunks cover enough of it. Chunks are tags, and span sentences."""

    radius: int = 8  # A chunk has about twice as many symbols.
    min_coverage: float = 0.5
    max_uncovered_length: int = 64
    min_chain_count: int = 16

    def __post_init__(self):
        self.tags = set()

    def _split_chunks(self, document):
        hashes = np.pad(hash_grams(document.symbols, 4), self.radius + 1)
        is_start = sliding_window_view(hashes, 2 * self.radius + 1).argmin(axis=1)[1:-1] == self.radius
        bounds = [0, *np.flatnonzero(is_start).tolist(), len(document.symbols)]
        folded = document.symbols.translate(CONFUSIONS)
        return np.array(bounds), [folded[start:end] for start, end in itertools.pairwise(bounds)]

    def select_skipped(self, document, is_done):
        is_anchor = is_done & (np.diff(document.offsets) >= MIN_ANCHOR_LENGTH)
        is_skipped = mark_chains(is_anchor, 32, self.min_chain_count) & ~is_done
        bounds, chunks = self._split_chunks(document)
        is_uncovered = np.repeat([chunk not in self.tags for chunk in chunks], np.diff(bounds))
        for index in np.flatnonzero(is_skipped):
            part = is_uncovered[document.offsets[index] : document.offsets[index + 1]]
            is_skipped[index] = (
                part.sum() <= (1 - self.min_coverage) * len(part)
                and measure_longest_run(part) <= self.max_uncovered_length
            )
        return is_skipped

    def publish_passages(self, document, is_trained, is_skipped):
        bounds, chunks = self._split_chunks(document)
        owners = (document.offsets.searchsorted(bounds[:-1], "right") - 1).clip(max=len(is_trained) - 1)
        self.tags.update(chunk for chunk, owner in zip(chunks, owners, strict=True) if is_trained[owner])


@dataclass
class SketchedGaps(EqualPassages):
    """Compares a gap with the text between the same two anchors in the document that trained them.

    A server would keep each passage's position, length, numbers and MinHash, encrypted for its neighbours.
    """

    min_chain_count: int = 16
    radius: int = 28
    max_length_difference: int = 16
    compares_numbers: bool = True
    max_gap_count = 32

    def __post_init__(self):
        self.origins = {}

    def _list_chains(self, document, is_done):
        """A chain is a list of (index, index in the reference), which ascend together."""
        chains, open_chains = [], {}
        for index in np.flatnonzero(is_done).tolist():
            reference, was_skipped, position = self.origins[document.identities[index]]
            candidates = open_chains.setdefault(id(reference), [])
            candidates[:] = [chain for chain in candidates if index - chain[-1][0] <= self.max_gap_count + 1]
            chain = next(
                (chain for chain in candidates if 0 < position - chain[-1][1] <= self.max_gap_count + 1), None
            )
            if chain is None:
                candidates.append(chain := [])
                chains.append((reference, was_skipped, chain))
            chain.append((index, position))
        return [item for item in chains if len(item[2]) >= self.min_chain_count]

    def _compare_gap(self, document, start, end, symbols, numbers):
        own_symbols = get_symbols(document, start, end)
        return (
            abs(len(own_symbols) - len(symbols)) <= self.max_length_difference
            and (not self.compares_numbers or sum(document.numbers[start:end], ()) == numbers)
            and compute_distance(own_symbols, symbols) <= self.radius
        )

    def select_skipped(self, document, is_done):
        is_skipped = np.zeros(len(is_done), bool)
        for reference, was_skipped, chain in self._list_chains(document, is_done):
            for (before, first), (end, last) in itertools.pairwise(chain):
                if end > before + 1 and not was_skipped[first:last].any():
                    symbols, numbers = (
                        get_symbols(reference, first + 1, last),
                        sum(reference.numbers[first + 1 : last], ()),
                    )
                    is_skipped[before + 1 : end] |= self._compare_gap(
                        document, before + 1, end, symbols, numbers
                    )
        return is_skipped

    def publish_passages(self, document, is_trained, is_skipped):
        for index in np.flatnonzero(is_trained).tolist():
            self.origins[document.identities[index]] = (document, is_skipped, index)


@dataclass
class PlaintextGaps(SketchedGaps):
    """Reads the other member's gap, and so breaks P7. It shows what a perfect fingerprint could achieve."""

    max_uncovered_length: int = 8

    def _compare_gap(self, document, start, end, symbols, numbers):
        is_shared = np.isin(hash_grams(get_symbols(document, start, end), 5), hash_grams(symbols, 5))
        is_uncovered = np.convolve(np.append(is_shared, False), np.ones(5)) == 0
        offsets = document.offsets[start : end + 1] - document.offsets[start]
        return np.array(
            [
                measure_longest_run(is_uncovered[offsets[index] : offsets[index + 1]])
                <= self.max_uncovered_length
                and (not self.compares_numbers or set(document.numbers[start + index]) <= set(numbers))
                for index in range(end - start)
            ]
        )


@dataclass
class AlignedGaps(SketchedGaps):
    """Compares only the lengths of the two gaps, so the registry would keep one encrypted offset per tag."""

    def _compare_gap(self, document, start, end, symbols, numbers):
        return abs(len(get_symbols(document, start, end)) - len(symbols)) <= self.max_length_difference
