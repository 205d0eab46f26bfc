"""A fake tagger and shortcuts for tagging a source."""

import asyncio
import hashlib
import json
from contextlib import aclosing

import numpy as np

from bodega.client.sources.options import SourceOptions
from bodega.client.tag_cache.cached_corpus import CachedCorpus
from bodega.client.tag_cache.settings import TagCacheSettings
from bodega.protocol.run.manifest import TagManifest, TagScheme
from bodega.tagging.keys import derive_tags

MANIFEST = TagManifest(TagScheme.SHARED_KEY, b"p" * 32, "18.0.0", b"s" * 32, b"t" * 16)
SMALL_SETTINGS = TagCacheSettings(
    min_chunk_weight=4,
    chunk_boundary_modulus=16,
    max_chunk_weight=64,
    max_window_records=128,
    max_resident_entries=1500,
    distinct_count_partition_records=100,
)


def compute_keys(texts):
    return b"".join(hashlib.blake2b(text, digest_size=16).digest() for text in texts)


def compute_expected_tags(texts, manifest=MANIFEST):
    return derive_tags(compute_keys([text.encode() for text in texts]), manifest.run_salt).tobytes()


class FakeTagger:
    def __init__(self):
        self.calls = []
        self._texts_by_hash = {}

    @property
    def text_count(self):
        return sum(map(len, self.calls))

    def hash_texts(self, texts):
        hashes = [hashlib.sha256(text).digest() for text in texts]
        self._texts_by_hash.update(zip(hashes, texts, strict=True))
        return b"".join(hashes)

    async def compute_keys_from_hashes(self, hashes):
        texts = [self._texts_by_hash[hashes[start : start + 32]] for start in range(0, len(hashes), 32)]
        return await self.compute_record_keys(texts)

    async def compute_record_keys(self, texts):
        self.calls.append(texts)
        return compute_keys(texts)


def open_corpus(source, state_directory, tagger=None, manifest=MANIFEST, **options):
    tagger = tagger or FakeTagger()
    return CachedCorpus(source, SourceOptions(**options), tagger, manifest, state_directory, SMALL_SETTINGS)


def collect_tags(corpus):
    async def collect_windows():
        async with aclosing(corpus.iter_tags()) as windows:
            return b"".join([tags.tobytes() async for tags in windows])

    return asyncio.run(collect_windows())


def check_corpus(corpus, expected_texts, manifest=MANIFEST):
    assert collect_tags(corpus) == compute_expected_tags(expected_texts, manifest)
    order = np.random.default_rng(0).permutation(len(expected_texts))
    assert corpus.read_records(order).texts == [expected_texts[index] for index in order]
    assert corpus.count_distinct_records() == len(set(expected_texts))


def write_json_lines(path, texts):
    path.write_text("".join(json.dumps({"text": text}) + "\n" for text in texts))
    return path
