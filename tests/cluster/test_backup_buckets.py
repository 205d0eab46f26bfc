"""A bucket's URL syntax, conditional writes, slow downloads and refusals."""

import io

import pytest

from bodega.cluster.backup.repository import BackupRepository
from bodega.cluster.backup.storage import BackupStorage
from bodega.protocol.errors import InputError
from tests.cluster.s3_mock import FORBIDDEN, serve_bucket

URL = "s3://bucket/run"


@pytest.fixture
def files(monkeypatch):
    with serve_bucket(monkeypatch) as bucket_files:
        yield bucket_files


@pytest.mark.parametrize("prefix", ["trial#7", "trial?seed=7", "a/../b", "a/.", "a\tb", "a "])
def test_prefix_that_a_url_parser_would_change_is_refused(prefix):
    with pytest.raises(InputError, match="not part of a URL's prefix"):
        BackupStorage(f"s3://bucket/{prefix}")
    BackupStorage("s3://bucket/v1.2/.hidden/a..b/seed=7")


def test_server_address_in_place_of_a_bucket_is_refused():
    with pytest.raises(InputError, match=r"'storage:9000' cannot have a port.*AWS_ENDPOINT_URL"):
        BackupStorage("s3://storage:9000/bucket")


def test_server_that_ignores_conditional_writes_is_refused_before_an_overwrite(files):
    files["run/point"], files.is_conditional = b"first", False
    with pytest.raises(InputError, match="ignores conditional writes"):
        BackupStorage(URL).write_file("point", io.BytesIO(b"second"), may_replace=False)
    assert files["run/point"] == b"first"


def test_conflict_without_a_winner_is_retried(files):
    files.conflict_counts["run/point"] = 2
    BackupStorage(URL).write_file("point", io.BytesIO(b"first"), may_replace=False)
    with pytest.raises(FileExistsError):
        BackupStorage(URL).write_file("point", io.BytesIO(b"second"), may_replace=False)
    assert files["run/point"] == b"first"


def test_steady_download_may_outlast_the_request_timeout(files, monkeypatch):
    monkeypatch.setenv("AWS_TIMEOUT", "2s")
    files["run/model"], files.byte_seconds = bytes(30), 0.1
    assert BackupStorage(URL).read_file("model") == bytes(30)


def test_forbidden_object_is_not_reported_as_damaged(files):
    (repository := BackupRepository(URL)).start_point()
    item = repository.write_parts([b"intact"])
    files[f"run/objects/{item.name}"] = FORBIDDEN
    with pytest.raises(ConnectionError, match="403"):
        repository.find_damage([item])
