"""A private file appears complete or not at all."""

import errno
import os
from unittest import mock

import pytest

from bodega.protocol.errors import InputError
from bodega.runtime.config_file import create_private_file
from bodega.runtime.disk import Disk


@pytest.mark.parametrize("has_hard_links", [True, False])
def test_file_appears_after_its_sync_and_is_never_overwritten(tmp_path, monkeypatch, has_hard_links):
    path, existed_at_sync = tmp_path / "member.toml", []
    if not has_hard_links:
        monkeypatch.setattr(os, "link", mock.Mock(side_effect=OSError(errno.EPERM, "not permitted")))
    monkeypatch.setattr(Disk, "sync_file", lambda *_: existed_at_sync.append(path.exists()))
    create_private_file(path, b"first")
    assert existed_at_sync == [False]
    with pytest.raises(InputError, match="already exists"):
        create_private_file(path, b"second")
    assert (path.read_bytes(), path.stat().st_mode & 0o777) == (b"first", 0o600)
    assert list(tmp_path.iterdir()) == [path]
