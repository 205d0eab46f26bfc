"""A store whose format file cannot be read."""

import asyncio
import errno
from unittest import mock

import pytest

from bodega.protocol.errors import FormatVersionError
from bodega.runtime.checked_file import read_checked_file, write_checked_file
from bodega.runtime.disk import Disk
from bodega.store import blob_storage
from bodega.store.blob_format import FORMAT_FILE_NAME, STORE_FORMAT_VERSION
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


def test_transient_read_error_does_not_replace_the_format_file_of_a_later_release(tmp_path, monkeypatch):
    write_checked_file(Disk(), tmp_path / FORMAT_FILE_NAME, "", STORE_FORMAT_VERSION + 1)
    read_file = mock.Mock(
        wraps=read_checked_file, side_effect=[OSError(errno.EMFILE, "injected"), mock.DEFAULT]
    )
    monkeypatch.setattr(blob_storage, "read_checked_file", read_file)
    monkeypatch.setattr(blob_storage, "_LOAD_RETRY_SECONDS", 0)
    with pytest.raises(FormatVersionError):
        asyncio.run(blob_storage.BlobStorage(tmp_path, Disk(), {}, StoreSettings()).load_files())
