"""Measures the splitter on whole documents: its speed, the repeated text still trained, and lost text.

    python benchmarks/passages.py CORPUS_DIRECTORY...

A directory has JSON Lines files with a field `text`. Without one, the corpus is this machine's Debian
copyright files. A word is *repeated* if it lies in a sequence of ten words that occurred earlier, whatever
their case and punctuation. A passage is *lost* if it is cut although its letters, marks, symbols and numbers
differ from those of the passage that is trained in its place. That test does not use the splitter.
"""

import argparse
import json
import re
import time
import unicodedata
from pathlib import Path

from bodega.client.passages.splitting import split_documents, split_text

SEQUENCE_WORD_COUNT = 10
SHORT_SEGMENT_WORD_COUNT = 32
# Chinese and Thai have no spaces between words, so one and four characters stand for a word.
WORD_PATTERN = re.compile(r"[\u4e00-\u9fff]|[\u0e00-\u0e7f]{1,4}|(?:[^\W_\u4e00-\u9fff]|[\u0900-\u0963])+")
NUMBER_PATTERN = re.compile(r"\d+(?:[.,:]\d+)*")


def list_words(text):
    return WORD_PATTERN.findall(unicodedata.normalize("NFKC", text).casefold())


def count_repeated_words(texts):
    """Return the counts of all words and of repeated words."""
    sequences, word_count, repeated_count = set(), 0, 0
    for words in map(list_words, texts):
        counted_end = 0
        for start in range(len(words) - SEQUENCE_WORD_COUNT + 1):
            end = start + SEQUENCE_WORD_COUNT
            if (sequence := hash(tuple(words[start:end]))) in sequences:
                repeated_count += end - max(start, counted_end)
                counted_end = end
            sequences.add(sequence)
        word_count += len(words)
    return word_count, repeated_count


def extract_facts(text):
    text = unicodedata.normalize("NFKD", text.replace("`", "").replace("\u00b4", "")).casefold()
    characters = [character for character in text if unicodedata.category(character)[0] in "LMNS"]
    return characters, NUMBER_PATTERN.findall(text)


def train_passages(documents):
    """Return the segments that one member trains, the passage count, and each lost passage with its match."""
    texts_by_identity, segments, passage_count, lost_passages = {}, [], 0, []
    for document in documents:
        segments.append("")
        for text, identity in split_text(document):
            passage_count += 1
            if identity not in texts_by_identity:
                texts_by_identity[identity] = text
                segments[-1] += text
                continue
            segments.append("")
            if text != (trained := texts_by_identity[identity]) and extract_facts(text) != extract_facts(
                trained
            ):
                lost_passages.append((text, trained))
    return list(filter(None, segments)), passage_count, lost_passages


def measure_rates(documents):
    """Return the MB per CPU-second of five runs, in ascending order."""
    encoded = [unicodedata.normalize("NFC", document).encode() for document in documents]
    rates = []
    for _ in range(5):
        start_time = time.process_time()
        for start in range(0, len(encoded), 64):
            split_documents(encoded[start : start + 64])
        rates.append(sum(map(len, encoded)) / 1e6 / (time.process_time() - start_time))
    return sorted(rates)


def report_corpus(name, documents):
    segments, passage_count, lost_passages = train_passages(documents)
    word_count, repeated_count = count_repeated_words(documents)
    trained_count, trained_repeated_count = count_repeated_words(segments)
    lengths = [len(list_words(segment)) for segment in segments]
    short_count = sum(length for length in lengths if length < SHORT_SEGMENT_WORD_COUNT)
    rates = measure_rates(documents)
    print(
        f"{name}: {len(documents)} documents, {repeated_count / word_count:.0%} repeated; "
        f"repeated text trained {trained_repeated_count / max(repeated_count, 1):.1%}, "
        f"{len(lost_passages)} of {passage_count} passages lost, "
        f"{short_count / trained_count:.1%} of the words in short segments, "
        f"{sum(map(len, documents)) / passage_count:.0f} characters per tag, "
        f"{rates[2]:.0f} MB/s ({rates[0]:.0f} to {rates[-1]:.0f})"
    )
    for text, trained in lost_passages[:10]:
        print(f"  lost {text!r} for {trained!r}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("directories", type=Path, nargs="*")
    directories = parser.parse_args().directories
    for directory in directories:
        lines = (
            line for path in sorted(directory.glob("*.jsonl")) for line in path.read_bytes().splitlines()
        )
        report_corpus(directory.name, [json.loads(line)["text"] for line in lines])
    if not directories:
        paths = sorted(Path("/usr/share/doc").glob("*/copyright"))
        texts = (path.read_text("utf-8", errors="replace") for path in paths if path.is_file())
        report_corpus("copyright files", list(texts))


if __name__ == "__main__":
    main()
