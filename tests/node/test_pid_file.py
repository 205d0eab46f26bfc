import errno
import fcntl
import io
import os

import pytest

from bodega.node.pid_file import read_running_pid


def test_a_pid_file_is_read_on_a_read_only_file_system(tmp_path, monkeypatch):
    path, open_file = tmp_path / "store.pid", io.open
    path.write_text("1234\n")

    def refuse_write(*_):
        raise OSError(errno.EROFS, os.strerror(errno.EROFS))

    def open_read_only(file, mode="r", *arguments, **options):
        if set(mode) & set("wa+"):
            refuse_write()
        return open_file(file, mode, *arguments, **options)

    monkeypatch.setattr(io, "open", open_read_only)
    monkeypatch.setattr(os, "truncate", refuse_write)
    with path.open() as owner:
        fcntl.flock(owner, fcntl.LOCK_EX)
        assert read_running_pid(path) == 1234
    assert read_running_pid(path) is None


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K513: a full disk has no block for the next pid"
)
def test_stale_pid_file_keeps_its_block(tmp_path):
    (path := tmp_path / "store.pid").write_text("1234      \n")
    assert read_running_pid(path) is None
    assert path.stat().st_size > 0
