"""Files that end early or do not match their manifest, and failed system calls."""

import asyncio
import errno
import os
import platform

import numpy as np
import pytest

from bodega.index import direct_reader
from bodega.index.run_file import _OpenFile
from bodega.index.run_store import RunStore
from bodega.index.tag_index import IndexKind
from bodega.protocol.errors import CorruptionError, InputError
from tests.index.index_harness import open_index, overwrite_bytes
from tests.index.test_damaged_runs import TAGS, write_run


def test_manifest_of_the_other_kind_is_corruption(tmp_path):
    manifest, _ = write_run(tmp_path, IndexKind.REGISTRANTS)
    with pytest.raises(CorruptionError, match="expected"):
        asyncio.run(open_index(tmp_path, IndexKind.DONE, manifest))


def test_short_read_is_corruption(tmp_path):
    (tmp_path / "run").write_bytes(bytes(10))
    with pytest.raises(CorruptionError, match="ends before"):
        _OpenFile(tmp_path / "run", os.O_RDONLY).read_into(np.zeros(11, np.uint8), 0)


def test_damaged_line_of_a_filter_that_is_not_loaded_fails_the_lookup(tmp_path, monkeypatch):
    monkeypatch.setattr(RunStore, "load_filters", lambda *_: asyncio.sleep(0))
    manifest, path = write_run(tmp_path)

    async def run_scenario():
        index = await open_index(tmp_path, IndexKind.DONE, manifest)
        overwrite_bytes(path, 0, bytes(path.stat().st_size))
        with pytest.raises(CorruptionError):
            await index.lookup_values(TAGS)
        await index.close()

    asyncio.run(run_scenario())


def test_direct_reader_names_an_unsupported_machine(monkeypatch):
    monkeypatch.setattr(platform, "machine", lambda: "s390x")
    with pytest.raises(InputError, match="s390x"):
        direct_reader.DirectReader()


def test_direct_read_of_a_closed_descriptor_fails():
    with pytest.raises(OSError, match="Linux AIO") as failure:
        direct_reader.DirectReader().read_ranges(np.array([2**20]), np.array([0]), np.array([1]))
    assert failure.value.errno in (errno.EBADF, errno.ENOSYS, errno.EPERM)
