"""Measures how much repeated text of real scans each matcher keeps out, and how much distinct text it drops.

    python experiments/scans/measure.py DATA_DIRECTORY             # Every setting, on the tuning half
    python experiments/scans/measure.py DATA_DIRECTORY --held-out  # The chosen ones, on the rest

It needs `rapidfuzz`. journal/scans.md lists the data, defines the measures and has the results.
"""

import argparse
import dataclasses
import itertools
import multiprocessing
from pathlib import Path

import numpy as np
from corpora import compute_error_rates, create_document, list_words, read_corpora
from matchers import (
    AlignedGaps,
    Bands,
    Chunks,
    EqualPassages,
    FingerprintedGaps,
    Gaps,
    PlaintextGaps,
    SketchedGaps,
)

ERROR_RANGES = {"0-1%": (-1, 0.01), "0.5-1%": (0.005, 0.01), "1-2%": (0.01, 0.02)}
SHINGLE_LENGTH = 8
GRIDS = {
    EqualPassages: [],
    Gaps: [(8, 16, 32), (16, 64), (0, 30)],
    Bands: [(4, 8), (16, 28, 48), (40, 96), (False, True)],
    FingerprintedGaps: [(1, 2, 4), (16, 24, 32), (16, 32, 64), (False, True)],
    Chunks: [(8,), (0.3, 0.6), (64, 128), (16, 64)],
    SketchedGaps: [(16, 64), (28, 48), (16, 64), (False, True)],
    AlignedGaps: [(8, 16, 32), (0,), (8, 16, 32, 64), (False,)],
    PlaintextGaps: [(4, 16), (0,), (0,), (True,), (4, 8, 16)],
}
CHOSEN_MATCHERS = [
    EqualPassages(),
    Gaps(16, 16, 0),
    Gaps(8, 64, 0),
    Bands(4, 28, 96, False),
    Bands(8, 48, 40, False),
    FingerprintedGaps(1, 24, 64, False),
    FingerprintedGaps(4, 32, 32, True),
    Chunks(8, 0.6, 64, 16),
    SketchedGaps(16, 28, 64, False),
    AlignedGaps(16, 0, 32, False),
    PlaintextGaps(16, 0, 0, True, 8),
]
corpora = {}  # The worker processes inherit it.


def train_documents(matcher, documents):
    """Yield for each document whether each passage is trained, and whether the matcher skipped it."""
    matcher, done_identities = dataclasses.replace(matcher), set()
    for document in documents:
        is_done = np.array([identity in done_identities for identity in document.identities])
        is_skipped = matcher.select_skipped(document, is_done) & ~is_done
        is_trained = np.zeros(len(is_done), bool)
        for index in np.flatnonzero(~is_done & ~is_skipped):
            is_trained[index] = document.identities[index] not in done_identities
            done_identities.add(document.identities[index])
        matcher.publish_passages(document, is_trained, is_skipped)
        yield is_trained, is_skipped


def measure_lost_text(matcher, documents):
    """Return the share of the distinct passages' symbols whose passage is trained from no document."""
    lengths, trained_identities = {}, set()
    for document, (is_trained, _) in zip(documents, train_documents(matcher, documents), strict=True):
        lengths.update(zip(document.identities, np.diff(document.offsets).tolist(), strict=True))
        trained_identities.update(itertools.compress(document.identities, is_trained))
    return 1 - sum(map(lengths.get, trained_identities)) / sum(lengths.values())


def find_own_passages(document, reference):
    """Return whether each passage has eight words, and under half of its shingles are in `reference`.

    Such a passage is a note or an addition of this edition, or its OCR is illegible. The second kind is
    left out by requiring that `reference` has nine tenths of its words.
    """

    def list_shingles(symbols):
        return [symbols[start : start + SHINGLE_LENGTH] for start in range(len(symbols) - SHINGLE_LENGTH + 1)]

    shingles = set(list_shingles(reference.symbols))
    vocabulary = {word for text in reference.texts for word in list_words(text)}
    return np.array(
        [
            len(words) >= 8
            and np.mean([word in vocabulary for word in words]) >= 0.9
            and np.mean([shingle in shingles for shingle in list_shingles("".join(words))]) < 0.5
            for words in map(list_words, document.texts)
        ]
    )


def prepare_pair(texts):
    """Return both orders of a transcription and its scan, with the labels of the second document."""
    return [
        (first, second, compute_error_rates(second, first), find_own_passages(second, first))
        for first, second in itertools.permutations(map(create_document, texts))
    ]


def measure_scans(matcher, pairs):
    """Return the share of repeated symbols that is kept out per error range, and that of lost additions."""
    parts, distinct_count = [], 0
    for first, second, rates, is_own in pairs:
        _, (is_trained, is_skipped) = train_documents(matcher, [first, second])
        parts.append((np.diff(second.offsets), rates, is_own, is_trained, is_skipped))
        distinct_count += len(first.symbols)
    lengths, rates, is_own, is_trained, is_skipped = map(np.concatenate, zip(*parts, strict=True))
    shares = {
        name: np.average(~is_trained, weights=lengths * ((low < rates) & (rates <= high) & ~is_own) + 1e-12)
        for name, (low, high) in ERROR_RANGES.items()
    }
    return shares | {
        "additions": lengths[is_own & is_skipped].sum() / (distinct_count + lengths[is_own].sum())
    }


def measure_matcher(matcher):
    cells = [
        f"{name} " + " ".join(f"{key} {share:.2%}" for key, share in measure_scans(matcher, pairs).items())
        for name, pairs in corpora["scans"].items()
    ]
    cells += [
        f"{name} {measure_lost_text(matcher, documents):.3%}" for name, documents in corpora["clean"].items()
    ]
    return " | ".join([f"{type(matcher).__name__}{dataclasses.astuple(matcher)}", *cells])


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--held-out", action="store_true")
    parser.add_argument("--processes", type=int, default=5)
    arguments = parser.parse_args()
    scans, clean = read_corpora(arguments.directory, arguments.held_out)
    context = multiprocessing.get_context("fork")
    with context.Pool(arguments.processes) as pool:
        corpora["scans"] = {
            name: list(itertools.chain(*pool.map(prepare_pair, pairs))) for name, pairs in scans.items()
        }
        corpora["clean"] = {name: pool.map(create_document, texts) for name, texts in clean.items()}
    for name, pairs in corpora["scans"].items():
        lengths, rates = np.concatenate(
            [(np.diff(second.offsets), rates) for _, second, rates, _ in pairs], axis=1
        )
        counts = {
            key: int(lengths[(low < rates) & (rates <= high)].sum())
            for key, (low, high) in ERROR_RANGES.items()
        }
        print(f"{name}: {len(pairs) // 2} pairs, {lengths.sum():.0f} symbols, of which {counts}")
    for name, documents in corpora["clean"].items():
        print(f"{name}: {len(documents)} documents, {sum(len(item.symbols) for item in documents)} symbols")
    grid = [kind(*values) for kind, axes in GRIDS.items() for values in itertools.product(*axes)]
    with context.Pool(arguments.processes) as pool:
        for line in pool.imap_unordered(measure_matcher, CHOSEN_MATCHERS if arguments.held_out else grid):
            print(line, flush=True)


if __name__ == "__main__":
    main()
