"""Corpora of passages with a fake tagger."""

import msgspec

from bodega.client.passages.corpus import PassageCorpus
from bodega.client.passages.splitting import split_text
from bodega.client.sources.options import SourceOptions
from bodega.protocol.run.manifest import IDENTITY_VERSION, Normalization
from bodega.tagging.keys import derive_tags
from tests.sources import corpus_support

MANIFEST = msgspec.structs.replace(
    corpus_support.MANIFEST.replace_identity_version(IDENTITY_VERSION), normalization=Normalization.PASSAGES
)


def open_passage_corpus(source, state_directory, tagger=None, **options):
    tagger = tagger or corpus_support.FakeTagger()
    return PassageCorpus(
        source, SourceOptions(**options), tagger, MANIFEST, state_directory, corpus_support.SMALL_SETTINGS
    )


def list_passages(documents):
    return [passage for document in documents for passage in split_text(document)]


def compute_tags(passages):
    return derive_tags(
        corpus_support.compute_keys([passage.identity for passage in passages]), MANIFEST.run_salt
    )
