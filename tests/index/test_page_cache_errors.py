"""The failure of the system call that creates the gather buffer."""

import ctypes
import errno
from unittest import mock

import numpy as np
import pytest

from bodega.index.page_cache import GatherReader


def test_failed_memfd_create_raises_its_own_errno(monkeypatch):
    monkeypatch.setattr(ctypes, "CDLL", lambda *_, **options: mock.Mock(memfd_create=lambda *_: -1))
    monkeypatch.setattr(ctypes, "get_errno", lambda: errno.EMFILE)
    with pytest.raises(OSError, match="memfd_create") as raised:
        GatherReader().gather_extents(np.empty((0, 2), np.int64))
    assert raised.value.errno == errno.EMFILE
