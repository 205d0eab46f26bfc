"""The kernel's limit on the AIO contexts that direct reads use."""

import asyncio
import weakref
from collections import Counter
from unittest import mock

import pytest

from bodega.index import cold_reader
from bodega.index.direct_reader import QUEUE_DEPTH
from bodega.index.manifest import IndexSettings
from bodega.index.resources import IndexResources

DEFAULT_AIO_MAX_NR = 65_536


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K415: each index keeps its idle readers")
def test_idle_indexes_stay_within_the_default_aio_limit(monkeypatch):
    live_readers = weakref.WeakSet()

    class CountedReader:
        def __init__(self):
            live_readers.add(self)

    async def run_function(function, *arguments):
        return function(*arguments)

    async def read_each_index_once():
        workers, resources = mock.Mock(run_function=run_function), IndexResources()
        settings = IndexSettings(direct_reads=True)
        readers = [cold_reader.ColdReader(workers, Counter(), settings, resources) for _ in range(200)]
        for reader in readers:
            await reader.run_with_reader(lambda _: None, 1, is_bulk=False)
        assert len(live_readers) * QUEUE_DEPTH <= DEFAULT_AIO_MAX_NR

    monkeypatch.setattr(cold_reader, "DirectReader", CountedReader)
    asyncio.run(read_each_index_once())
