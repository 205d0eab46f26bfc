import errno
import fcntl
import io
import os

from bodega.node.pid_file import lock_pid_file, read_running_pid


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
    with path.open() as owner:
        fcntl.flock(owner, fcntl.LOCK_EX)
        assert read_running_pid(path) == 1234
    assert read_running_pid(path) is None


def test_stale_pid_file_keeps_its_block(tmp_path):
    (path := tmp_path / "store.pid").write_text("1234      \n")
    assert read_running_pid(path) is None
    assert path.read_text() == "0         \n"


def test_process_starts_although_its_namespace_cannot_be_recorded(tmp_path):
    (tmp_path / "store.namespace").symlink_to("/dev/full")
    lock_pid_file(tmp_path / "store.pid")
    assert read_running_pid(tmp_path / "store.pid") == os.getpid()


def test_only_the_owner_can_read_the_files(tmp_path):
    lock_pid_file(tmp_path / "store.pid")
    assert [path.stat().st_mode & 0o777 for path in tmp_path.iterdir()] == [0o600, 0o600]
