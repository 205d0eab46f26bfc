"""The kernel's limit on the AIO contexts that direct reads use."""

import asyncio
import ctypes
import errno
import os
import random
import weakref
from collections import Counter
from unittest import mock

import numpy as np
import pytest

from bodega.index import cold_reader, direct_reader
from bodega.index.direct_reader import QUEUE_DEPTH
from bodega.index.manifest import IndexSettings
from bodega.index.resources import IndexResources
from bodega.protocol.errors import CorruptionError
from bodega.runtime.disk import Disk

DEFAULT_AIO_MAX_NR = 65_536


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
        readers = [
            cold_reader.ColdReader(workers, Counter(), settings, resources, Disk()) for _ in range(200)
        ]
        for reader in readers:
            await reader.run_with_reader(lambda _: None, 1, is_bulk=False)
        assert len(live_readers) * QUEUE_DEPTH <= DEFAULT_AIO_MAX_NR

    monkeypatch.setattr(cold_reader, "DirectReader", CountedReader)
    asyncio.run(read_each_index_once())


def test_reader_without_a_context_reads_the_same_bytes(tmp_path, monkeypatch):
    data = random.Random(1).randbytes(20_000)
    (path := tmp_path / "run").write_bytes(data)
    monkeypatch.setattr(direct_reader, "_call_kernel", mock.Mock(side_effect=OSError(errno.EAGAIN, "limit")))
    reader, offsets, sizes = (
        direct_reader.DirectReader(),
        np.array([19_990, 0, 4000]),
        np.array([10, 7, 9000]),
    )
    descriptor = os.open(path, os.O_RDONLY)
    try:
        addresses = reader.read_ranges(np.full(3, descriptor), offsets, sizes)
        for address, offset, size in zip(addresses.tolist(), offsets, sizes.tolist(), strict=True):
            assert ctypes.string_at(address, size) == data[offset : offset + size]
        with pytest.raises(CorruptionError):
            reader.read_ranges(np.full(3, descriptor), offsets + 1, sizes)
    finally:
        os.close(descriptor)
