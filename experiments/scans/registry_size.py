"""Measures how often a fingerprint confirms a sentence that nobody has trained, as the registry grows.

    python experiments/scans/registry_size.py DATA_DIRECTORY

The sentences are those of five novels, and the registry has the fingerprints of the other novels.
"""

import random
import sys
from pathlib import Path

import numpy as np
from corpora import create_document, read_novel
from matchers import get_symbols, select_windows

FINGERPRINT_COUNT = 4
WINDOW_LENGTHS = (16, 24, 32)


def list_sentences(path):
    document = create_document(read_novel(path))
    return [
        get_symbols(document, index, index + 1) for index in np.flatnonzero(np.diff(document.offsets) >= 40)
    ]


def list_tags(sentence, length):
    return set(map(hash, select_windows.__wrapped__(sentence, FINGERPRINT_COUNT, length)))


def main():
    paths = sorted(Path(sys.argv[1]).glob("eltec/level1/*.xml"))
    random.Random(0).shuffle(paths)
    sentences = [sentence for path in paths[:5] for sentence in list_sentences(path)]
    queries = {length: [list_tags(sentence, length) for sentence in sentences] for length in WINDOW_LENGTHS}
    registries, sentence_count = {length: set() for length in WINDOW_LENGTHS}, 0
    for novel_count, path in enumerate(paths[5:], 1):
        for sentence in list_sentences(path):
            sentence_count += 1
            for length, tags in registries.items():
                tags |= list_tags(sentence, length)
        if novel_count in (1, 3, 10, 30, len(paths) - 5):
            shares = {
                length: np.mean([not tags.isdisjoint(query) for query in queries[length]])
                for length, tags in registries.items()
            }
            print(
                f"{sentence_count} sentences:",
                *(f"{length}: {share:.2%}" for length, share in shares.items()),
                flush=True,
            )


if __name__ == "__main__":
    main()
