"""`bodega backup` and `bodega restore` on real clusters, checked by the fake trainer's exact sum."""

import asyncio
import json
import shutil
from pathlib import Path

import numpy as np
import pytest
from safetensors.numpy import save_file

from bodega.client.enrollment import refresh_credentials
from bodega.client.fake_training import TrainingHooks, run_fake_training
from bodega.cluster.access.key_usage import read_node_usage
from bodega.cluster.backup.creation import create_backup
from bodega.cluster.backup.repository import BackupRepository
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.launcher import stop_cluster
from bodega.cluster.model import fetch_model
from bodega.ledger.live_state import LiveState
from bodega.protocol.errors import AccessDeniedError, TagKeyMismatchError
from bodega.protocol.ledger_messages import ListUpdates
from bodega.tagging.quota import IMPORT_MARKER_FILE_NAME
from tests.cluster.backups import Member, back_up_cluster, create_texts, export_keys
from tests.cluster.commands import check_model, get_status, run_command, wait_until

SMALL_FILE_SETTINGS = {
    "ledger": {"segment_update_count": 8},
    "index": {"step_entry_count": 256},
    "shard": {"checkpoint_log_bytes": 4096},
}


@pytest.fixture
def restore_backup(tmp_path):
    """Restore tmp_path/backup into tmp_path/name."""
    clusters = []

    def run_restore(name, *arguments):
        run_command("restore", tmp_path / "backup", tmp_path / name, *arguments)
        clusters.append(ClusterDirectory(tmp_path / name))
        return clusters[-1]

    yield run_restore
    for cluster in clusters:
        stop_cluster(cluster)


def check_audit(cluster, expected_tag_count):
    report = json.loads(run_command("audit", cluster.path, "--json").stdout)
    assert (report["findings"], report["done_tag_count"]) == ([], expected_tag_count)


async def back_up_under_load(cluster, repository, members):
    """Return the last of three restore points, and the texts of each accepted update by its number."""
    task_texts, update_texts, progress = {}, {}, asyncio.Semaphore(0)

    def record_result(task, result):
        if result.accepted:
            update_texts[result.update_number] = task_texts[task]
            progress.release()

    hooks = TrainingHooks(
        on_batch=lambda task, batch: task_texts.setdefault(task, []).extend(batch.texts),
        on_result=record_result,
    )

    async def train_records(client):
        async with client:
            await run_fake_training(
                client, records_per_update=20, delay_seconds_per_record=0.002, hooks=hooks
            )

    async def wait_for_updates(count):
        while len(update_texts) < count:
            await progress.acquire()

    clients = [member.create_client() for member in members]
    async with asyncio.TaskGroup() as tasks:
        for client in clients:
            tasks.create_task(train_records(client))
        await wait_for_updates(10)
        for _ in range(3):
            point = await create_backup(cluster, repository)
            await wait_for_updates(point.model.last_update_number + 10)
        for client in clients:
            client.stop()
    return point, update_texts


def test_a_backup_under_load_restores_exact_counts_after_the_loss_of_every_server(
    start_new_cluster, restore_backup, tmp_path
):
    cluster = start_new_cluster(settings=SMALL_FILE_SETTINGS)
    keys = export_keys(cluster, tmp_path)
    texts = create_texts(0, 40_000)
    members = [Member(cluster, tmp_path, "a", texts[:30_000]), Member(cluster, tmp_path, "b", texts[10_000:])]
    run_command("settings", cluster.path, "--lease-seconds", 77)
    repository = BackupRepository(tmp_path / "backup")
    point, update_texts = asyncio.run(back_up_under_load(cluster, repository, members))
    stored_objects = {
        item for stored in repository.iter_points() for items in stored.history.done_tags for item in items
    }
    assert sum(item.byte_count for item in stored_objects) == 24 * point.record_count  # Each tag only once.
    cluster.add_member("revoked", tmp_path / "leaked.toml")
    run_command("member", "revoke", cluster.path, "revoked")
    late_members = [Member(cluster, tmp_path, name, texts[:1]) for name in ("late", "revoked")]
    stop_cluster(cluster)

    refusal = run_command("restore", repository.location, tmp_path / "new", *keys, expected_exit_code=2)
    assert "--trust-backup-members" in refusal.output
    restored = restore_backup("new", *keys, "--shards", 5, "--trust-backup-members", "--revoke", "revoked")
    run_command("up", restored.path, "--detach")
    cut_texts = [
        text for number in range(point.model.last_update_number) for text in update_texts[number + 1]
    ]
    check_model(restored, cut_texts)
    check_audit(restored, len(cut_texts))
    assert json.loads(run_command("settings", restored.path, "--json").stdout)["lease_seconds"] == 77

    with pytest.raises(TagKeyMismatchError, match="bodega refresh"):
        members[0].train_records()
    with pytest.raises(AccessDeniedError, match="revoked"):
        asyncio.run(refresh_credentials(late_members[1].credentials_path))
    late_members[0].refresh_credentials()
    trained_count = late_members[0].train_records().trained_record_count
    for member in members:
        member.refresh_credentials()
        statistics = member.train_records()
        assert statistics.cached_record_count > 0
        trained_count += statistics.trained_record_count
    assert trained_count == len(texts) - len(cut_texts)
    check_model(restored, texts)
    check_audit(restored, len(texts))

    # An old disk is refused. With an empty one, the server gets the restored state from its peers.
    stop_cluster(restored)
    node = restored.read_topology().processes[restored.read_topology().replicas["ledger"][0]].node
    data_path = restored.get_node_directory(node) / "data"
    shutil.rmtree(data_path)
    shutil.copytree(cluster.get_node_directory(node) / "data", data_path)
    result = run_command("up", restored.path, "--detach", expected_exit_code=2)
    assert f"holds data of run {point.manifest.run_id}" in result.output
    shutil.rmtree(data_path)
    run_command("up", restored.path, "--detach")
    wait_until(lambda: get_status(restored).is_healthy)
    check_audit(restored, len(texts))


def test_two_restores_beside_the_running_cluster_are_independent_and_keep_later_revocations(
    start_new_cluster, restore_backup, tmp_path
):
    cluster = start_new_cluster(node_count=1, shard_count=3)
    keys = export_keys(cluster, tmp_path)
    texts = create_texts(0, 900)
    member = Member(cluster, tmp_path, "member", texts[:300])
    revoked_members = [Member(cluster, tmp_path, name, [name]) for name in ("before", "after")]
    member.train_records()
    assert back_up_cluster(cluster, tmp_path / "backup")["record_count"] == 300
    member.append_texts(texts[300:600])
    member.train_records()
    revoked_members[0].train_records()
    run_command("member", "revoke", cluster.path, "before")
    assert back_up_cluster(cluster, tmp_path / "backup")["record_count"] == 601
    run_command("member", "revoke", cluster.path, "after")  # Only the old cluster has this revocation.
    member.append_texts(texts[600:])
    member.train_records()

    earlier = restore_backup("earlier", *keys, "--nodes", 1, "--shards", 2, "--restore-point", 1)
    run_command("up", earlier.path, "--detach")
    newest = restore_backup("newest", *keys, "--nodes", 1, "--shards", 1, "--previous-run", earlier.path)
    run_command("up", newest.path, "--detach")
    for restored, expected_count, extra_texts in [(earlier, 600, []), (newest, 300, ["before"])]:
        member.refresh_credentials(restored)
        statistics = member.train_records()
        assert (statistics.trained_record_count, statistics.cached_record_count) == (expected_count, 900)
        check_model(restored, texts + extra_texts)
        check_audit(restored, len(texts + extra_texts))
        address = restored.read_topology().list_member_gateways()[0].address
        for revoked in revoked_members:
            with pytest.raises(AccessDeniedError, match="revoked"):
                asyncio.run(refresh_credentials(revoked.credentials_path, address=address))
    check_model(cluster, [*texts, "before"])

    # The restored run uses update numbers again, so its backup must not extend those of the old run.
    assert back_up_cluster(earlier, tmp_path / "backup", "--keep", 1)["record_count"] == 900
    result = run_command("backup", cluster.path, "--output", tmp_path / "backup", expected_exit_code=2)
    assert "has replaced run" in result.output
    member.refresh_credentials(earlier)
    member.append_texts(["after the last backup"])
    member.train_records()
    stop_cluster(earlier)
    run_command("member", "revoke", earlier.path, "member", "--this-run-only")
    third = restore_backup("third", *keys, "--previous-run", earlier.path, "--trust-backup-members")
    assert [entry.revoked for entry in third.list_members()] == [True] * 3
    check_audit(third, 900)
    usage = read_node_usage(list(third.nodes_path.glob("key-*")))
    assert usage[third.get_member("member").number].evaluation_count > 0


def test_a_mean_run_continues_bit_for_bit(start_new_cluster, restore_backup, tmp_path):
    """The model has two slices, master weights, momentum and an anchor. The cut is inside a round."""
    shapes = {"large": (2_200_000, np.float32), "half": (1000, np.float16)}
    save_file({name: np.ones(*shape) for name, shape in shapes.items()}, tmp_path / "model.safetensors")
    cluster = start_new_cluster(
        node_count=1,
        tag_scheme="shared-key",
        model_path=tmp_path / "model.safetensors",
        upload_encoding="exact",  # Members round int4 at random.
    )
    keys = export_keys(cluster, tmp_path)
    members = [Member(cluster, tmp_path, name, [f"{name} {i}" for i in range(200)]) for name in "ab"]

    async def train_task(task, seed):
        weights = await task.load_model()
        async for _ in task.iter_batches(100):
            pass
        random = np.random.default_rng(seed)
        return {
            name: array * random.normal(0, 1e-3, array.shape).astype(array.dtype)
            for name, array in weights.items()
        }

    async def train_overlapping_tasks(target, seed, update_count=2):
        """Each update gets a model version of its own, so both clusters round alike."""
        async with members[0].create_client() as first, members[1].create_client() as second:
            iterators = [first.iter_tasks(10), second.iter_tasks(10 + 3 * seed)]
            tasks = [await anext(iterator) for iterator in iterators]
            deltas = [await train_task(task, (seed, index)) for index, task in enumerate(tasks)]
            for task, delta in zip(tasks[:update_count], deltas, strict=False):
                assert (await task.submit(delta)).accepted
                model = await fetch_model(target)
        async with target.connect_as_operator() as router:
            return model, [update.weight for update in await router.call_leader(ListUpdates(0))]

    def train_rounds(target, seeds):
        return [asyncio.run(train_overlapping_tasks(target, seed)) for seed in seeds]

    train_rounds(cluster, [0, 1])
    asyncio.run(train_overlapping_tasks(cluster, seed=2, update_count=1))
    repository = BackupRepository(tmp_path / "backup")
    point = asyncio.run(create_backup(cluster, repository))
    weighting = repository.read_value(point.ledger_state, LiveState).weighting
    assert weighting.round_index > 0
    assert weighting.round_progress > 0
    assert len(point.model.anchor.steps) == weighting.round_index
    assert len(point.model_blobs) == 2 * (5 + weighting.round_index)
    expected_results = train_rounds(cluster, [3, 4])

    restored = restore_backup("new", *keys, "--shards", 2)
    stop_cluster(cluster)
    run_command("up", restored.path, "--detach")
    for member in members:
        member.refresh_credentials()
    np.testing.assert_equal(train_rounds(restored, [3, 4]), expected_results)
    check_audit(restored, 114)

    # The stopped directory lacks the revocations of the run that has replaced it.
    arguments = repository.location, tmp_path / "second", *keys, "--previous-run", cluster.path
    assert "served last" in run_command("restore", *arguments, expected_exit_code=2).output


def test_a_second_restore_keeps_the_revocations_of_a_stopped_run_without_a_backup(
    start_new_cluster, restore_backup, tmp_path
):
    cluster = start_new_cluster(node_count=1, tag_scheme="shared-key")
    keys = export_keys(cluster, tmp_path)
    cluster.add_member("member", tmp_path / "member.toml")
    back_up_cluster(cluster, tmp_path / "backup")
    run_command("member", "revoke", restore_backup("first", *keys, "--nodes", 1).path, "member")
    result = run_command("restore", tmp_path / "backup", tmp_path / "refused", *keys, expected_exit_code=2)
    assert "may be in use" in result.stderr
    second = restore_backup("second", *keys, "--nodes", 1, "--previous-run", tmp_path / "first")
    assert second.get_member("member").revoked


def test_damaged_foreign_and_interrupted_backups(start_new_cluster, tmp_path, monkeypatch):
    cluster = start_new_cluster(node_count=1, tag_scheme="shared-key")
    keys, backup_path = export_keys(cluster, tmp_path), tmp_path / "backup"
    assert back_up_cluster(cluster, backup_path)["update_count"] == 0
    member = Member(cluster, tmp_path, "member", create_texts(0, 300))
    member.train_records()
    back_up_cluster(cluster, backup_path, "--keep", 1)
    contents = {path: path.read_bytes() for path in backup_path.glob("*/*")}
    assert contents.pop(backup_path / "restore-points/00000001") == b"pruned\n"
    config = cluster.read_config()
    secrets = [config.plan.receipt_key, config.plan.shared_tag_key, config.plan.fake_trainer_seed, b"PRIVATE"]
    assert not any(secret in content for secret in secrets for content in contents.values())

    def check_refusal(expected_path, arguments, exit_code):
        result = run_command(
            "restore", backup_path, tmp_path / "new", *arguments, expected_exit_code=exit_code
        )
        assert str(expected_path) in result.output
        assert not (tmp_path / "new").exists()

    for path, content in contents.items():
        for damaged_content in (content[:-1], content[:-1] + bytes([content[-1] ^ 1])):
            path.write_bytes(damaged_content)
            check_refusal(path, keys, 1)
            assert str(path) in run_command("backups", "verify", backup_path, expected_exit_code=1).output
            run_command("backups", "prune", backup_path, "--keep", 1, expected_exit_code=1)
        path.write_bytes(content)

    other = start_new_cluster(node_count=1, tag_scheme="shared-key")
    other_keys = export_keys(other, tmp_path)
    check_refusal(other_keys[1], other_keys[:2] + keys[2:], 2)
    check_refusal(other_keys[3], keys[:2] + other_keys[2:], 2)
    result = run_command("backup", other.path, "--output", backup_path, expected_exit_code=2)
    assert "unrelated run" in result.output

    def fail_write(*_):
        raise OSError("No space left on device")

    member.append_texts(create_texts(300, 400))
    member.train_records()
    with monkeypatch.context() as patch:
        patch.setattr(BackupRepository, "write_point", fail_write)
        run_command("backup", cluster.path, "--output", backup_path, "--keep", 1, expected_exit_code=1)
    run_command("backups", "verify", backup_path)
    run_command("backups", "prune", backup_path, "--keep", 1)
    run_command("backups", "verify", backup_path)
    assert {path: path.read_bytes() for path in contents} == contents

    # A new restore point does not inherit the damage of its predecessor.
    repository = BackupRepository(backup_path)
    Path(repository.get_object_location(repository.read_point(2).history.updates[0])).unlink()
    assert back_up_cluster(cluster, backup_path)["record_count"] == 400
    assert [len(messages) for messages in repository.verify_points().values()] == [1, 0]
    rows = json.loads(run_command("backups", "list", backup_path, "--json").stdout)
    assert [(row["number"], row["record_count"]) for row in rows] == [(2, 300), (3, 400)]

    # The damaged file of an earlier restore point blocks no command.
    Path(repository.get_point_location(2)).write_bytes(b"")
    assert back_up_cluster(cluster, backup_path)["number"] == 4
    run_command("restore", backup_path, tmp_path / "new", *keys)
    assert [len(messages) for messages in repository.verify_points().values()] == [1, 0, 0]
    run_command("backups", "prune", backup_path, "--keep", 2)
    assert repository.verify_points() == {3: [], 4: []}
    used_names = {item.name for point in repository.iter_points() for item in point.list_objects()}
    assert {path.name for path in backup_path.glob("objects/*")} == used_names


def test_a_replaced_directory_reports_that_its_revocation_misses_the_restored_run(
    start_new_cluster, restore_backup, tmp_path
):
    def check_refusal(path):
        result = run_command("member", "revoke", path, "member", expected_exit_code=2)
        assert f"does not reach run {restored.read_config().plan.manifest.run_id}" in result.stderr

    cluster = start_new_cluster(node_count=1)
    keys = export_keys(cluster, tmp_path)
    cluster.add_member("member", tmp_path / "member.toml")
    copy_path = shutil.copytree(cluster.path, tmp_path / "copy", ignore=shutil.ignore_patterns("nodes"))
    assert "Last restore point  none" in run_command("status", cluster.path).stdout
    back_up_cluster(cluster, tmp_path / "backup")
    unix_time = BackupRepository(tmp_path / "backup").read_point(1).unix_time
    assert get_status(cluster).restore_point_unix_time == unix_time
    assert " ago\n" in run_command("status", cluster.path).stdout
    restore_backup("trial", *keys, "--nodes", 1, "--trial")
    run_command("member", "revoke", cluster.path, "member")
    restored = restore_backup("restored", *keys, "--nodes", 1)
    check_refusal(copy_path)  # Only the ledger can tell this copy.
    stop_cluster(cluster)
    check_refusal(cluster.path)  # Only the backup can tell the stopped cluster.
    run_command("member", "revoke", cluster.path, "member", "--this-run-only")
    run_command("member", "revoke", restored.path, "member")
    next_run = ["init", tmp_path / "next", "--previous-run", cluster.path]
    assert "Give the restored directory" in run_command(*next_run, expected_exit_code=2).stderr
    run_command(*next_run, "--this-run-only")

    # A truncated file of an old key node does not fail the restore, and resets no quota unnoticed.
    config_path = restored.get_node_directory("key-1") / "node.toml"
    config_path.write_bytes(config_path.read_bytes()[:300])
    second = restore_backup("second", *keys, "--nodes", 1, "--previous-run", restored.path)
    assert (second.get_node_directory("key-1") / IMPORT_MARKER_FILE_NAME).exists()


def test_restore_refuses_a_member_quota_that_holds_no_two_updates(
    start_new_cluster, restore_backup, tmp_path
):
    cluster = start_new_cluster(node_count=1, tag_scheme="shared-key", shard_count=1)
    back_up_cluster(cluster, tmp_path / "backup")
    machines_path = tmp_path / "machines.toml"
    arguments = *export_keys(cluster, tmp_path), "--machines", machines_path, "--previous-run", cluster.path
    stop_cluster(cluster)
    machines = (
        '[[machines]]\nname = "a"\nhost = "127.0.0.1"\n'
        'roles = ["registry", "store", "gateway", "aggregator"]\n[settings.store]\nmember_quota_bytes = '
    )
    machines_path.write_text(f"{machines}1")
    result = run_command(
        "restore", tmp_path / "backup", tmp_path / "refused", *arguments, expected_exit_code=2
    )
    assert "member_quota_bytes=1 must hold two updates" in result.stderr
    assert not (tmp_path / "refused").exists()
    machines_path.write_text(f"{machines}{2**30}")
    restore_backup("restored", *arguments)
