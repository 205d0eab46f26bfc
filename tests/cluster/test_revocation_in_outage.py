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
from tests.cluster.test_known_access_bugs import is_key_refused, serve_nodes

cluster = test_replaced_runs.cluster


@pytest.mark.parametrize("source", ["directory", "copy", "operator"])
def test_revocation_in_an_outage_reaches_the_gateways_and_survives_their_restart(
    cluster, add_holder, tmp_path, monkeypatch, source
):
    other_path, topology, path = (
        add_holder("member", cluster.path, "library"),
        cluster.read_topology(),
        cluster.path,
    )
    if source == "copy":
        path = shutil.copytree(cluster.path, tmp_path / "copy", ignore=shutil.ignore_patterns("nodes"))
    elif source == "operator":
        path = add_holder("operator", cluster.path, "admin")
    registry_names = sorted(topology.get_process_names(ProcessRole.REGISTRY))
    registry_pids = [
        cluster.get_local_process(topology.processes[name]).read_pid() for name in registry_names
    ]
    terminate_pids(registry_pids)
    monkeypatch.setattr(revocation, "LEDGER_TIMEOUT_SECONDS", 0.1)
    monkeypatch.setattr(revocation, "OUTAGE_TIMEOUT_SECONDS", 0.1)
    error = CliRunner().invoke(main, ["member", "revoke", str(path), "press"]).stderr
    assert "the revocation is not complete" in error
    assert f"processes have saved it, but not {', '.join(registry_names)}." in error
    assert is_key_refused(tmp_path / "press.toml")

    launcher.stop_cluster(cluster)
    serve_nodes(cluster)
    assert is_key_refused(tmp_path / "press.toml")
    assert not is_key_refused(other_path)
