import ast
import errno
import os
from pathlib import Path

import pytest

import bodega
from bodega.raft.segments import SegmentStore
from bodega.raft.settings import RaftSettings
from bodega.runtime.disk import Disk
from bodega.runtime.paths import is_directory, is_regular_file, list_descendants, match_paths, path_exists

ERROR_CODES = [errno.EIO, errno.EACCES, errno.EMFILE, errno.ENOMEM]
SUPPRESSING_METHODS = {"exists", "glob", "is_dir", "is_file", "is_symlink", "rglob"}
OTHER_RECEIVERS = {"entry", "os.path"}  # An `os.DirEntry` and a module: neither is a `Path`.


def inject_error(monkeypatch, function_names, failing_path, code):
    for name in function_names:

        def call_function(path, *arguments, function=getattr(os, name), **options):  # noqa: B008
            if str(path) == str(failing_path):
                raise OSError(code, os.strerror(code), str(path))
            return function(path, *arguments, **options)

        monkeypatch.setattr(os, name, call_function)


def test_source_calls_no_path_method_that_suppresses_errors():
    calls = [
        f"{path}:{node.lineno}: {ast.unparse(node)}"
        for path in Path(bodega.__file__).parent.rglob("*.py")
        for node in ast.walk(ast.parse(path.read_bytes()))
        if isinstance(node, ast.Attribute)
        and node.attr in SUPPRESSING_METHODS
        and ast.unparse(node.value) not in OTHER_RECEIVERS
    ]
    assert calls == [], "use bodega.runtime.paths"


def test_queries_agree_with_pathlib_on_a_readable_tree(tmp_path):
    for name in ["a/data/x/blobs/1.run", "a/.hidden.run", "b/data/y/other", "[c]/data/z/blobs/2", "top.run"]:
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).touch()
    (tmp_path / "link").symlink_to("a")
    (tmp_path / "dangling").symlink_to("absent")
    for pattern in ["*", "*.run", "*/*.run", "*/data/*/blobs", "absent/*", "top.run/*", "top.run"]:
        assert sorted(match_paths(tmp_path, pattern)) == sorted(tmp_path.glob(pattern))
    assert sorted(list_descendants(tmp_path)) == sorted(tmp_path.rglob("*"))
    for path in [*tmp_path.iterdir(), tmp_path / "absent", tmp_path / "top.run" / "child"]:
        expected = path.exists(), path.is_dir(), path.is_file()
        assert (path_exists(path), is_directory(path), is_regular_file(path)) == expected


@pytest.mark.parametrize("code", ERROR_CODES)
@pytest.mark.parametrize(
    "query",
    [path_exists, is_directory, is_regular_file, list_descendants, lambda path: match_paths(path, "*")],
)
def test_query_raises_an_error_that_does_not_prove_absence(tmp_path, monkeypatch, query, code):
    with monkeypatch.context() as patch:
        inject_error(patch, ["stat", "listdir"], tmp_path, code)
        with pytest.raises(OSError, match=os.strerror(code)):
            query(tmp_path)


@pytest.mark.parametrize("code", ERROR_CODES)
def test_log_that_cannot_be_listed_does_not_load_as_empty(tmp_path, monkeypatch, code):
    store = SegmentStore(Disk(), tmp_path, RaftSettings())
    with monkeypatch.context() as patch:
        inject_error(patch, ["listdir", "scandir"], tmp_path, code)
        with pytest.raises(OSError, match=os.strerror(code)):
            store.load_log()


def test_pattern_does_not_enter_the_unreadable_directory_of_a_volume(tmp_path):
    for name in ("lost+found", "store"):
        (tmp_path / name / "blobs").mkdir(parents=True)
    (tmp_path / "lost+found").chmod(0)
    try:
        assert match_paths(tmp_path, "*/blobs") == [tmp_path / "store" / "blobs"]
    finally:
        (tmp_path / "lost+found").chmod(0o700)
