"""A store whose format file has a bad sector."""

import asyncio
import errno
from unittest import mock

from bodega.runtime.disk import Disk
from bodega.store import blob_storage
from bodega.store.blob_format import FORMAT_FILE_NAME
from bodega.store.settings import StoreSettings


def test_store_loads_despite_an_unreadable_format_file(tmp_path, monkeypatch):
    def fail_read(*_, **__):
        assert read_file.call_count < 10, "the store keeps reading the bad sector"
        raise OSError(errno.EIO, "bad sector")

    read_file = mock.Mock(side_effect=fail_read)
    monkeypatch.setattr(blob_storage, "read_checked_file", read_file)
    monkeypatch.setattr(blob_storage, "_LOAD_RETRY_SECONDS", 0)
    asyncio.run(blob_storage.BlobStorage(tmp_path, Disk(), {}, StoreSettings()).load_files())
    assert (tmp_path / FORMAT_FILE_NAME).is_file()
