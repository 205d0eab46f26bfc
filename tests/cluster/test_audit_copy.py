"""The audit of a stopped cluster must not change its history."""

import errno
import shutil
import subprocess
import sys
from unittest import mock

import msgspec
import psutil
import pytest

from bodega.cluster.access.operator_file import OperatorFile
from bodega.cluster.audit import checks as audit
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.health.status import fetch_confirmed_status
from bodega.cluster.launcher import stop_cluster
from bodega.cluster.operations.nodes import remove_nodes, replace_node
from bodega.cluster.operations.recovery import plan_forced_recovery
from bodega.node.supervisor import _is_alive
from bodega.protocol.errors import RequestRefusedError, RetryableError
from bodega.protocol.ledger_messages import RevokeMember, SetTopology
from bodega.protocol.process_messages import GetTopology
from bodega.protocol.run.backup_messages import ReadLedgerCut
from bodega.protocol.topology import LEDGER_GROUP
from bodega.runtime.disk import Disk
from tests.cluster.commands import check_model, run_command, train_texts, wait_until
from tests.cluster.test_audit import get_group_directory, run_audit

TEXTS = [f"record {number}" for number in range(200)]
PAUSED_AUDIT_SCRIPT = """
import time
from bodega.cli.main import main
from bodega.cluster.audit import checks as audit
audit._Audit.run = lambda *arguments, **options: print("started", flush=True) or time.sleep(120)
main()
"""


def read_state_files(cluster):
    paths = [*cluster.nodes_path.glob("*/data/**/*"), *cluster.nodes_path.glob("*/run/*.control")]
    return {path: hash(path.read_bytes()) for path in [cluster.config_path, *paths] if path.is_file()}


@pytest.fixture
def stopped_cluster(start_new_cluster):
    cluster = start_new_cluster(tag_scheme="shared-key", shard_count=1)
    train_texts(cluster, "library", TEXTS)
    stop_cluster(cluster)
    return cluster


def test_audit_changes_no_state_file(stopped_cluster, monkeypatch):
    run_checks = audit._Audit.run

    async def learn_newer_topology(self, **options):
        await run_checks(self, **options)
        topology = self._router.topology
        self._router.update_topology(msgspec.structs.replace(topology, version=topology.version + 1))

    monkeypatch.setattr(audit._Audit, "run", learn_newer_topology)
    expected_files = read_state_files(stopped_cluster)
    assert run_audit(stopped_cluster, 0)["done_tag_count"] == len(TEXTS)
    assert read_state_files(stopped_cluster) == expected_files


def test_audit_copy_refuses_a_named_operators_revocation(start_new_cluster, add_holder, monkeypatch):
    cluster = start_new_cluster(node_count=1, tag_scheme="shared-key", shard_count=1)
    operator = OperatorFile(add_holder("operator", cluster.path, "admin"))
    add_holder("member", cluster.path, "library")
    stop_cluster(cluster)
    run_checks = audit._Audit.run

    async def revoke_during_audit(self, **options):
        async with operator.connect_as_operator() as router:
            with pytest.raises(RetryableError, match="`bodega audit` is checking"):
                await router.call_leader(RevokeMember(cluster.get_member("library").number), 2)
        await run_checks(self, **options)

    monkeypatch.setattr(audit._Audit, "run", revoke_during_audit)
    run_audit(cluster, 0)


def test_audit_copy_answers_no_other_holder_of_the_directorys_identity(start_new_cluster, monkeypatch):
    cluster = start_new_cluster(node_count=1, tag_scheme="shared-key", shard_count=1)
    stop_cluster(cluster)
    run_checks = audit._Audit.run

    async def send_requests_during_audit(self, **options):
        async with cluster.connect_as_operator() as router:
            topology = msgspec.structs.replace(router.topology, version=router.topology.version + 1)
            (leader,) = topology.replicas[LEDGER_GROUP]
            for request in (ReadLedgerCut(1, 0), SetTopology(topology), GetTopology()):
                with pytest.raises(RequestRefusedError, match="`bodega audit` is checking"):
                    await router.call_process(leader, request, 60)
        await run_checks(self, **options)

    monkeypatch.setattr(audit._Audit, "run", send_requests_during_audit)
    run_audit(cluster, 0)


def test_status_and_node_commands_name_the_audit_from_elsewhere(
    start_new_cluster, add_holder, monkeypatch, tmp_path
):
    cluster = start_new_cluster(node_count=1, tag_scheme="shared-key", shard_count=1)
    operator = OperatorFile(add_holder("operator", cluster.path, "admin"))
    stop_cluster(cluster)
    other = ClusterDirectory(shutil.copytree(cluster.path, tmp_path / "other", ignore=lambda *_: ["nodes"]))
    run_checks = audit._Audit.run

    async def run_commands_during_audit(self, **options):
        for directory in (operator, other, cluster):
            (problem,) = (await fetch_confirmed_status(directory)).problems
            assert "`bodega audit` is checking" in problem.description
            assert "bodega" not in problem.action
        with pytest.raises(RequestRefusedError, match="`bodega audit` is checking"):
            await replace_node(other, "server-1")
        with pytest.raises(RequestRefusedError, match="`bodega audit` is checking"):
            await plan_forced_recovery(other, [])
        await run_checks(self, **options)

    monkeypatch.setattr(audit._Audit, "run", run_commands_during_audit)
    run_audit(cluster, 0)


def test_killed_audit_leaves_no_process_and_no_change(stopped_cluster):
    cluster = stopped_cluster
    expected_files = read_state_files(cluster)
    with subprocess.Popen(
        [sys.executable, "-c", PAUSED_AUDIT_SCRIPT, "audit", cluster.path], stdout=subprocess.PIPE
    ) as command:
        assert command.stdout.readline() == b"started\n"
        children = psutil.Process(command.pid).children()
        command.kill()
    assert len(children) == 6
    wait_until(lambda: not any(map(_is_alive, children)), 30)
    files = read_state_files(cluster)
    assert {path: files.get(path) for path in expected_files} == expected_files
    run_command("up", cluster.path, "--detach")
    assert not list(cluster.nodes_path.glob("*/data/.audit-*"))
    check_model(cluster, TEXTS)


def test_lack_of_space_is_refused_and_an_unreadable_file_is_a_finding(stopped_cluster):
    expected_files = read_state_files(stopped_cluster)
    for patch in (
        mock.patch.object(Disk, "get_free_bytes", return_value=2**20),
        mock.patch.object(shutil, "copyfile", side_effect=OSError(errno.EDQUOT, "Disk quota exceeded")),
    ):
        with patch:
            assert "temporary copy" in run_command("audit", stopped_cluster.path, expected_exit_code=2).stderr
        assert read_state_files(stopped_cluster) == expected_files

    segment_path = min(get_group_directory(stopped_cluster, "server-1", "shard-0").glob("log/*.segment"))
    copy_file = shutil.copyfile

    def copy_readable_file(source, destination):
        if source == segment_path:
            raise OSError(errno.EIO, "Input/output error")
        copy_file(source, destination)

    with mock.patch.object(shutil, "copyfile", copy_readable_file):
        assert f"cannot copy {segment_path}: Input/output error" in run_audit(stopped_cluster, 1)["findings"]
    assert read_state_files(stopped_cluster) == expected_files


def test_other_commands_keep_no_change_of_the_temporary_copy(start_new_cluster, monkeypatch):
    cluster = start_new_cluster(node_count=4, tag_scheme="shared-key", shard_count=1)
    stop_cluster(cluster)

    async def run_other_commands(self, **options):
        for run_operation in (
            lambda: remove_nodes(cluster, ["server-1"], 30, print),
            lambda: replace_node(cluster, "aggregator"),
            lambda: plan_forced_recovery(cluster, []),
        ):
            with pytest.raises(RequestRefusedError, match="`bodega audit` is checking"):
                await run_operation()
        async with cluster.connect_as_operator() as router:
            topology = router.topology
            router.update_topology(msgspec.structs.replace(topology, version=topology.version + 1))

    monkeypatch.setattr(audit._Audit, "run", run_other_commands)
    expected_files = read_state_files(cluster)
    run_audit(cluster, 0)
    assert read_state_files(cluster) == expected_files


def test_dangling_data_symlink_is_a_finding(stopped_cluster, tmp_path):
    store_directory = stopped_cluster.nodes_path / "server-2/data/server-2-store"
    shutil.rmtree(store_directory)
    store_directory.symlink_to(tmp_path / "unmounted")
    findings = run_audit(stopped_cluster, 1)["findings"]
    assert f"cannot copy {store_directory}: No such file or directory" in findings
