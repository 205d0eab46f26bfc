"""Revocations that the ledger cannot commit reach every process that responds, on any machine."""

import shutil

import pytest
from click.testing import CliRunner

from bodega.cli.main import main
from bodega.cluster import launcher
from bodega.cluster.access import revocation
from bodega.node.supervisor import terminate_pids
from bodega.protocol.topology import ProcessRole
from tests.cluster import test_replaced_runs
from tests.cluster.commands import run_command
from tests.cluster.test_known_access_bugs import is_key_refused, serve_nodes

cluster = test_replaced_runs.cluster


def stop_registries(cluster, monkeypatch):
    """Return their names."""
    topology = cluster.read_topology()
    names = sorted(topology.get_process_names(ProcessRole.REGISTRY))
    terminate_pids([cluster.get_local_process(topology.processes[name]).read_pid() for name in names])
    monkeypatch.setattr(revocation, "LEDGER_TIMEOUT_SECONDS", 0.1)
    monkeypatch.setattr(revocation, "OUTAGE_TIMEOUT_SECONDS", 0.1)
    return names


def read_revocation_error(path, *arguments):
    return CliRunner().invoke(main, ["member", "revoke", str(path), *arguments]).stderr


@pytest.mark.parametrize("source", ["directory", "copy", "operator"])
def test_revocation_in_an_outage_reaches_the_gateways_and_survives_their_restart(
    cluster, add_holder, tmp_path, monkeypatch, source
):
    other_path, path = add_holder("member", cluster.path, "library"), cluster.path
    if source == "copy":
        path = shutil.copytree(cluster.path, tmp_path / "copy", ignore=shutil.ignore_patterns("nodes"))
    elif source == "operator":
        path = add_holder("operator", cluster.path, "admin")
    registry_names = stop_registries(cluster, monkeypatch)
    error = read_revocation_error(path, "press")
    assert "the revocation is not complete" in error
    assert f"processes have saved it, but not {', '.join(registry_names)}." in error
    assert is_key_refused(tmp_path / "press.toml")

    launcher.stop_cluster(cluster)
    serve_nodes(cluster)
    assert is_key_refused(tmp_path / "press.toml")
    assert not is_key_refused(other_path)


def test_copy_that_lacks_the_member_does_not_report_a_saved_revocation(
    cluster, add_holder, tmp_path, monkeypatch
):
    run_command("member", "revoke", cluster.path, "press")
    path = shutil.copytree(cluster.path, tmp_path / "copy", ignore=shutil.ignore_patterns("nodes"))
    member_path = add_holder("member", cluster.path, "library")
    stop_registries(cluster, monkeypatch)
    error = read_revocation_error(path, "library")
    assert "have saved it" not in error
    assert "--unlisted" in error
    assert "have saved it" in read_revocation_error(path, "library", "--unlisted")
    assert is_key_refused(member_path)


K955_MARK = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K955: the ledger lacks the revocation"
)


@pytest.mark.parametrize("is_repeated", [True, pytest.param(False, marks=K955_MARK)])
def test_name_that_a_named_operator_revoked_in_an_outage_can_be_added(
    cluster, add_holder, monkeypatch, is_repeated
):
    path = add_holder("operator", cluster.path, "admin")
    with monkeypatch.context() as patch:
        stop_registries(cluster, patch)
        read_revocation_error(path, "library")
    launcher.stop_cluster(cluster)
    serve_nodes(cluster)
    if is_repeated:
        run_command("member", "revoke", path, "library", "--unlisted")
    assert not is_key_refused(add_holder("member", path, "library"))
