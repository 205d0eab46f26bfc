"""Reads the public corpora of journal/scans.md, and finds which text of a scan repeats its transcription."""

import bisect
import json
import re
import unicodedata
from collections import Counter
from pathlib import Path
from typing import NamedTuple
from xml.etree import ElementTree

import numpy as np
from rapidfuzz.distance import Levenshtein

from bodega.client.passages.splitting import split_text

ANCHOR_LENGTH = 24
BLOCK_LENGTH = 1500  # Symbols, which is about one page.
STORIES_PER_ISSUE = 50
NUMBER_PATTERN = re.compile(r"\d[\d.,/]*\d")
# A page marker of HathiTrust, with the running head and the page number that follow it.
PAGE_HEAD_PATTERN = re.compile(r"\s*<page \d+>\n(?:[^a-z\n]*\n){0,3}")


class Document(NamedTuple):
    """A *symbol* is a letter or digit in lower case, without accents. Each list has an item per passage."""

    texts: list[str]
    identities: list[bytes]
    numbers: list[tuple[str, ...]]
    symbols: str
    offsets: np.ndarray  # Of each passage in `symbols`, and of the end.


def list_words(text):
    return re.findall(
        r"[^\W_]+", re.sub("[\u0300-\u036f]", "", unicodedata.normalize("NFKD", text).casefold())
    )


def create_document(text):
    texts, identities = zip(*split_text(text), strict=True)
    parts = ["".join(list_words(passage)) for passage in texts]
    numbers = [tuple(NUMBER_PATTERN.findall(passage)) for passage in texts]
    return Document(list(texts), list(identities), numbers, "".join(parts), np.cumsum([0, *map(len, parts)]))


def read_text(path):
    return path.read_text("utf-8", errors="replace")


def list_anchors(symbols, step):
    grams = [symbols[start : start + ANCHOR_LENGTH] for start in range(0, len(symbols) - ANCHOR_LENGTH, step)]
    counts = Counter(grams)
    return {gram: index * step for index, gram in enumerate(grams) if counts[gram] == 1}


def compute_error_rates(document, reference):
    """Return, per passage, its block's edit distance from `reference` per symbol, or 1 without a match."""
    positions = list_anchors(reference.symbols, 1)
    anchors = [
        (start, positions[gram])
        for gram, start in list_anchors(document.symbols, 8).items()
        if gram in positions
    ]
    rates, index = np.ones(len(document.symbols) + 1), 0
    while anchors and (following := bisect.bisect(anchors, (anchors[index][0] + BLOCK_LENGTH,))) < len(
        anchors
    ):
        (start, reference_start), (end, reference_end) = anchors[index], anchors[following]
        if 0 < reference_end - reference_start < 2 * (end - start) < 20 * BLOCK_LENGTH:
            distance = Levenshtein.distance(
                document.symbols[start:end], reference.symbols[reference_start:reference_end]
            )
            rates[start:end] = distance / (end - start)
        index = following
    return rates[(document.offsets[:-1] + document.offsets[1:]) // 2]


def read_hathitrust_pairs(directory):
    """Return (transcription, scan) for each scan of which one transcription has a tenth of the anchors."""
    transcriptions = [read_text(path) for path in sorted((directory / "noise/allclean").iterdir())]
    owners = {
        gram: index
        for index, text in enumerate(transcriptions)
        for gram in list_anchors("".join(list_words(text)), 7)
    }
    pairs = {}
    for path in sorted((directory / "noise/hathidirty").iterdir()):
        scan, page_count = PAGE_HEAD_PATTERN.subn("\n", read_text(path))
        grams = list_anchors("".join(list_words(scan)), 10)
        for index, count in Counter(owners[gram] for gram in grams if gram in owners).most_common(1):
            if page_count and 7 * count > len(grams) / 10:
                pairs[index] = (transcriptions[index], scan)
    return [pairs[index] for index in sorted(pairs)]


def read_icdar_pairs(directory, kind):
    """The characters @ and # pad the alignment."""
    files = [read_text(path).split("\n") for path in sorted(directory.glob(f"icdar/**/*_{kind}/*.txt"))]
    return [
        (re.sub("[@#]", "", lines[2][14:]), lines[0][14:])
        for lines in files
        if len(lines[0]) > 4 * BLOCK_LENGTH
    ]


def read_mibio_pair(directory):
    return tuple(
        "".join(map(read_text, sorted((directory / "mibio" / name).iterdir()))) for name in ("gt", "ocr")
    )


def read_novel(path):
    paragraphs = ElementTree.parse(path).iterfind(".//{*}p")
    return "\n\n".join(" ".join("".join(paragraph.itertext()).split()) for paragraph in paragraphs)


def read_corpora(directory, is_held_out):
    """Return the corpora of scans as lists of pairs, and the corpora without OCR errors as lists of texts."""
    part = slice(is_held_out, None, 2)
    paths = sorted(directory.glob("reuters/json-data/*.json"))
    stories = [
        f"{story['title']}\n\n{story['body']}"
        for path in (paths[11:] if is_held_out else paths[:11])
        for story in json.loads(read_text(path))
        if story.get("body")
    ]
    novels = list(map(read_novel, sorted(directory.glob("eltec/level1/*.xml"))[is_held_out::4]))
    licences = sorted(
        {read_text(path) for path in Path("/usr/share/doc").glob("*/copyright") if path.is_file()}
    )
    scans = {"hathitrust": read_hathitrust_pairs(directory)[part]}
    if is_held_out:
        scans["mibio"] = [read_mibio_pair(directory)]
        scans["icdar books"] = read_icdar_pairs(directory, "monograph")
        scans["icdar periodicals"] = read_icdar_pairs(directory, "periodical")
    issues = [
        "\n\n".join(stories[start : start + STORIES_PER_ISSUE])
        for start in range(0, len(stories), STORIES_PER_ISSUE)
    ]
    return scans, {"novels": novels, "stories": stories, "issues": issues, "licences": licences[part]}
