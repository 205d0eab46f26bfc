"""`bodega doctor` finds each fault, and names its remedy."""

import errno
import json
import socket
import time
import types
from unittest import mock

import pytest

from bodega.client.connection import checks
from bodega.cluster.launcher import stop_cluster
from tests.client.simulated import create_texts
from tests.cluster.commands import run_command, wait_until
from tests.sources.corpus_support import write_json_lines


def run_doctor(credentials, expected_exit_code=1):
    result = run_command(
        "doctor", "--credentials", credentials, "--json", expected_exit_code=expected_exit_code
    )
    return {check["name"]: check for check in json.loads(result.stdout)["checks"]}


@pytest.fixture
def credentials(create_member):
    return create_member("a", [])[0]


def test_a_working_member_passes(credentials):
    results = run_doctor(credentials, 0)
    assert list(results) == [
        "credentials",
        "proxy",
        "connection",
        "clock",
        "key quota",
        "link speed",
        "exclusions",
        "model",
        "state",
    ]
    assert {check["status"] for check in results.values()} == {"ok"}


def test_an_unwritable_or_small_state_directory_fails(credentials, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr("tempfile.TemporaryFile", mock.Mock(side_effect=OSError(errno.EROFS, "Read-only")))
        assert "cannot write" in run_doctor(credentials)["state"]["detail"]
    monkeypatch.setattr("shutil.disk_usage", lambda _: types.SimpleNamespace(free=16 * 2**20))
    assert run_doctor(credentials, 0)["state"]["status"] == "ok"
    monkeypatch.setattr("bodega.client.models.disk_space.MAX_COPIED_BYTES", 0)
    assert "--state-directory" in run_doctor(credentials)["state"]["remedy"]


def test_a_wrong_clock_and_a_slow_link_fail(credentials, monkeypatch):
    clock = types.SimpleNamespace(time=lambda: time.time() + 3600, monotonic=lambda: 1e6 * time.monotonic())
    monkeypatch.setattr(checks, "time", clock)
    monkeypatch.setattr(checks, "_MIN_MEASURED_BYTES", 0)
    results = run_doctor(credentials)
    assert "Synchronize" in results["clock"]["remedy"]
    assert "faster link" in results["link speed"]["remedy"]


def test_an_unreachable_proxy_fails_without_showing_its_password(credentials, monkeypatch):
    with socket.socket() as unused_socket:
        unused_socket.bind(("127.0.0.1", 0))
        monkeypatch.setenv("https_proxy", f"http://user:secret@127.0.0.1:{unused_socket.getsockname()[1]}")
        monkeypatch.setenv("no_proxy", "")
        results = run_doctor(credentials)
    assert "HTTPS_PROXY" in results["proxy"]["remedy"]
    assert results["model"]["status"] == "skipped"
    assert "secret" not in str(results)


def test_an_exhausted_quota_a_revocation_and_an_outage_fail(start_new_cluster, tmp_path):
    cluster = start_new_cluster(node_count=1, settings={"key_service": {"max_evaluations_per_member": 1100}})
    cluster.add_member("library", credentials := tmp_path / "library.toml")
    assert "2,200 evaluations" in run_doctor(credentials, 0)["key quota"]["detail"]

    path = write_json_lines(tmp_path / "records.jsonl", create_texts(5000))
    options = ["--credentials", credentials, "--state-directory", tmp_path / "state"]
    assert "max_evaluations_per_member" in run_command("tag", path, *options, expected_exit_code=1).stderr
    assert "max_evaluations_per_member" in run_doctor(credentials)["key quota"]["remedy"]

    run_command("member", "revoke", cluster.path, "library")
    assert "new credentials" in wait_until(lambda: run_doctor(credentials)["connection"]["remedy"])

    stop_cluster(cluster)
    assert "bodega refresh" in run_doctor(credentials)["connection"]["remedy"]
