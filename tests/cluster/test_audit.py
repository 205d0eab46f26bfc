"""The audit must name planted damage, including what the servers repair by themselves."""

import json
import shutil

import psutil
import pytest

from bodega import InputError
from bodega.client.fake_trainer import FAKE_TENSOR_NAME, compute_fake_delta
from bodega.cluster.audit import checks as audit
from bodega.cluster.audit.checks import find_count_mismatches, find_version_errors
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.launcher import launch_cluster, start_process, stop_cluster
from bodega.node import layout
from bodega.node.supervisor import terminate_pids
from bodega.protocol.ledger_messages import ModelVersion
from bodega.runtime.checked_file import read_checked_file, write_checked_file
from bodega.runtime.disk import Disk
from bodega.shard import storage
from bodega.transport.tls import split_address
from tests.cluster.commands import check_model, get_pids, get_status, run_command, train_texts, wait_until

TEXTS = [f"record {number}" for number in range(3000)]
SETTINGS = {"shard": {"checkpoint_log_bytes": 4096}}


def run_audit(cluster, expected_exit_code):
    return json.loads(
        run_command("audit", cluster.path, "--json", expected_exit_code=expected_exit_code).stdout
    )


def get_group_directory(cluster, node, group):
    return layout.get_group_directory(cluster.get_node_directory(node), f"{node}-registry-1", group)


def flip_bit(path, offset):
    data = bytearray(path.read_bytes())
    data[offset] ^= 1
    path.write_bytes(data)


def change_checkpoint(directory, change):
    """Alter a shard's state and keep its checksum valid, as a bug or bad RAM would."""
    path = directory / "state" / storage.CHECKPOINT_FILE_NAME
    checkpoint = read_checked_file(path, storage.Checkpoint, storage.FORMAT_VERSION)
    change(checkpoint)
    write_checked_file(Disk(), path, checkpoint, storage.FORMAT_VERSION)


def forget_done_tags(checkpoint):
    checkpoint.done = None


def miscount_released_tags(checkpoint):
    checkpoint.progress.freed_tag_count += 1


def test_planted_damage_is_named(start_new_cluster):
    cluster = start_new_cluster(tag_scheme="shared-key", shard_count=4, settings=SETTINGS)
    train_texts(cluster, "library", TEXTS)
    check_model(cluster, TEXTS)
    report = run_audit(cluster, 0)
    assert (report["replica_count"], report["done_tag_count"]) == (15, len(TEXTS))
    store_directory = layout.get_data_directory(cluster.get_node_directory("server-2"), "server-2-store")
    wait_until(lambda: any(store_directory.rglob("*.segment")))  # A blob's third copy comes later.
    stop_cluster(cluster)

    flip_bit(get_group_directory(cluster, "server-1", "shard-0") / "state" / storage.CHECKPOINT_FILE_NAME, 20)
    shutil.rmtree(get_group_directory(cluster, "server-2", "shard-1"))
    change_checkpoint(get_group_directory(cluster, "server-3", "shard-2"), miscount_released_tags)
    for node in ("server-1", "server-2", "server-3"):  # These replicas still agree.
        change_checkpoint(get_group_directory(cluster, node, "shard-3"), forget_done_tags)
    flip_bit(max(store_directory.rglob("*.segment"), key=lambda path: path.stat().st_size), -200)

    findings = "\n".join(run_audit(cluster, 1)["findings"])
    assert "shard-0 on server-1-registry-1 was found damaged" in findings
    assert "shard-1 on server-2-registry-1 had no data" in findings
    assert "the replicas of shard-2 disagree" in findings
    assert "outside any majority: server-3-registry-1" in findings
    assert "records in the ledger but 0 done tags" in findings
    assert "server-2-store was found damaged" in findings
    assert not any(get_pids(cluster).values())


@pytest.mark.parametrize(
    ("done_counts", "message"),
    [
        ([5, 6], "update 2 has 7 records in the ledger but 6"),
        ([5], "update 2 has 7 records in the ledger but 0"),
        ([5, 7, 1, 2], "2 done tags belong to no accepted update"),
    ],
)
def test_count_mismatches(done_counts, message):
    assert find_count_mismatches([5, 7], [5, 7, 1], max_update_number=3) == []
    (mismatch,) = find_count_mismatches([5, 7], done_counts, max_update_number=3)
    assert message in mismatch


@pytest.mark.parametrize(
    "versions",
    [[(0, 1)], [(0, 0), (2, 3)], [(0, 0), (1, 3), (2, 3)], [(0, 0), (1, 3), (2, 2)], [(0, 0), (1, 6)]],
)
def test_versions_must_partition_the_updates(versions):
    def find_errors(pairs):
        return find_version_errors([ModelVersion(version, bytes(32), last) for version, last in pairs], 5)

    assert find_errors([(0, 0), (1, 3), (2, 5)]) == []
    assert len(find_errors(versions)) == 1


def test_the_audit_of_a_stopped_cluster_serves_no_member(start_new_cluster, tmp_path, monkeypatch):
    cluster = start_new_cluster(node_count=1, tag_scheme="shared-key")
    stop_cluster(cluster)
    backup = ClusterDirectory(shutil.copytree(cluster.path, tmp_path / "backup"))
    run_checks = audit._Audit.run

    async def start_clusters_during_audit(*arguments, **options):
        with pytest.raises(InputError, match="`bodega audit` is checking"):
            await launch_cluster(backup)
        running_names = {name for name, pid in get_pids(backup).items() if pid}
        assert running_names == {"server-1-registry-1", "server-1-store"}
        store = psutil.Process(get_pids(backup)["server-1-store"])  # It would outlive a killed audit.
        gateway_address = split_address(backup.read_topology().processes["server-1-gateway"].address)
        assert gateway_address in [connection.laddr for connection in store.net_connections()]
        gateway = psutil.Process(start_process(cluster, "server-1-gateway"))
        assert gateway.wait(60) == 2
        await run_checks(*arguments, **options)

    monkeypatch.setattr(audit._Audit, "run", start_clusters_during_audit)
    assert run_audit(backup, 0)["model_version_count"] == 1
    assert not any(get_pids(backup).values())
    run_command("up", cluster.path, "--detach")


def test_the_bytes_of_a_pending_update_are_checked(start_new_cluster):
    cluster = start_new_cluster(node_count=1, tag_scheme="shared-key")
    terminate_pids([get_pids(cluster)["aggregator"]])
    train_texts(cluster, "library", TEXTS[:10])
    run_audit(cluster, 0)
    store_directory = layout.get_data_directory(cluster.get_node_directory("server-1"), "server-1-store")
    delta = compute_fake_delta(cluster.read_operator_credentials().fake_trainer_seed, TEXTS[:10])
    data = delta[FAKE_TENSOR_NAME].tobytes()
    (path,) = [path for path in store_directory.rglob("*.segment") if data in path.read_bytes()]
    with path.open("r+b") as segment:
        segment.seek(segment.read().index(data))
        segment.write(bytes(8))
    assert "is on only 0 of its 1 stores" in "\n".join(run_audit(cluster, 1)["findings"])


def test_a_running_replicas_log_is_checked(start_new_cluster):
    cluster = start_new_cluster(node_count=1, tag_scheme="shared-key")
    train_texts(cluster, "library", TEXTS)
    segment_path = min((get_group_directory(cluster, "server-1", "shard-0") / "log").glob("*.segment"))
    with segment_path.open("r+b") as segment:
        segment.write(bytes(8))
    (finding,) = run_audit(cluster, 1)["findings"]
    assert finding.startswith("shard-0 on server-1-registry-1 was found damaged")
    stop_cluster(cluster)
    assert run_audit(cluster, 0)["done_tag_count"] == len(TEXTS)


def test_a_backup_neither_audits_nor_follows_the_running_cluster(start_new_cluster, tmp_path):
    cluster = start_new_cluster(node_count=1, tag_scheme="shared-key")
    stop_cluster(cluster)
    backup = ClusterDirectory(shutil.copytree(cluster.path, tmp_path / "backup"))
    topology = backup.read_topology()
    run_command("up", cluster.path, "--detach")
    run_command("node", "add", cluster.path, "--count", 3)
    run_command("node", "remove", cluster.path, "server-1")
    assert any("another copy" in problem.description for problem in get_status(backup).problems)
    assert "stop any other copy" in run_command("audit", backup.path, expected_exit_code=2).output
    shutil.rmtree(backup.get_node_directory("aggregator"))
    assert "no process runs from" in run_command("audit", backup.path, expected_exit_code=2).output
    assert backup.read_topology() == topology


def test_a_store_without_data_is_a_finding(start_new_cluster):
    cluster = start_new_cluster(tag_scheme="shared-key", shard_count=1)
    stop_cluster(cluster)
    shutil.rmtree(layout.get_data_directory(cluster.get_node_directory("server-2"), "server-2-store"))
    shutil.rmtree(cluster.nodes_path / "server-3/data/server-3-store/blobs")
    findings = run_audit(cluster, 1)["findings"]
    assert findings[:2] == ["server-2-store had no data", "server-3-store had no data"]


def test_a_cluster_that_was_never_started_has_no_finding(create_cluster):
    assert run_audit(create_cluster(tag_scheme="shared-key", node_count=1, shard_count=1), 0)["passed"]
