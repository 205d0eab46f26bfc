"""Exclusions through the command line and the Python API, on real processes."""

import json
import shutil

import pytest

import bodega
from bodega.cluster.directory import ClusterDirectory
from tests.client.test_doctor import run_doctor
from tests.cluster.backups import Member, back_up_cluster, create_texts, export_keys
from tests.cluster.commands import check_model, run_command


@pytest.fixture
def start_cluster():
    paths = []

    def start_cluster(path):
        paths.append(path)
        run_command("up", path, "--detach")
        return ClusterDirectory(path)

    yield start_cluster
    for path in paths:
        run_command("down", path)


def exclude_texts(credentials_path, texts, *arguments, expected_exit_code=0):
    path = credentials_path.with_name(f"list-{texts[0]}-{len(texts)}.jsonl")
    path.write_text("".join(json.dumps({"text": text}) + "\n" for text in texts))
    arguments = (path, "--state-directory", credentials_path.with_suffix(".state"), "--json", *arguments)
    result = run_command(
        "exclude", "--credentials", credentials_path, *arguments, expected_exit_code=expected_exit_code
    )
    return json.loads(result.stdout)


def get_exclusion_counts(path):
    (row,) = json.loads(run_command("exclusions", "list", path, "--json").stdout)
    return row["record_count"], row["excluded_record_count"], row["awaited_record_count"]


def test_exclusions_survive_a_restore_and_gate_the_next_run(tmp_path, start_cluster):
    first_path, restored_path, next_path = (tmp_path / name for name in ("first", "restored", "next"))
    publisher_path, backup_path = tmp_path / "publisher.toml", tmp_path / "backup"
    run_command("init", first_path, "--nodes", 1, "--shards", 2, "--tag-scheme", "shared-key")
    run_command(
        "member",
        "add",
        first_path,
        "publisher",
        "--output",
        publisher_path,
        "--may-exclude",
        "--exclusion-quota",
        40,
    )
    cluster = start_cluster(first_path)
    trainer = Member(cluster, tmp_path, "trainer", create_texts(0, 20))
    keys = export_keys(cluster, tmp_path)
    back_up_cluster(cluster, backup_path)
    trainer.train_records()

    assert "--may-exclude" in exclude_texts(trainer.credentials_path, ["a"], expected_exit_code=2)["error"]
    assert "quota of 40" in exclude_texts(publisher_path, create_texts(0, 41), expected_exit_code=1)["error"]
    report = exclude_texts(publisher_path, create_texts(18, 48), "--list", "already-trained")
    assert (report["excluded_record_count"], report["already_trained_record_count"]) == (28, 2)
    assert [record["line"] for record in report["records"]] == [1, 2]

    # A restore from the serving cluster makes it refuse the exclusions that the copy would lack.
    run_command("restore", backup_path, tmp_path / "trial", *keys, "--trial")
    exclude_texts(publisher_path, create_texts(48, 49))
    run_command("restore", shutil.copytree(backup_path, tmp_path / "copy"), tmp_path / "unused", *keys)
    assert "restored or next run" in exclude_texts(publisher_path, ["a"], expected_exit_code=1)["error"]
    run_command("exclusions", "allow", first_path, "publisher", "--successor", tmp_path / "unused")
    source = bodega.Texts(create_texts(40, 58))
    report = bodega.exclude_records(publisher_path, source, state_directory=tmp_path / "state")
    assert (report.excluded_record_count, report.total_record_count) == (18, 40)
    assert get_exclusion_counts(first_path) == (40, 38, 0)

    trainer.append_texts(create_texts(20, 100))
    statistics = trainer.train_records()
    assert (statistics.trained_record_count, statistics.excluded_record_count) == (42, 38)
    assert statistics.is_complete
    run_command("down", first_path)

    # The restore point precedes every update and exclusion.
    damaged_path = shutil.copytree(first_path, tmp_path / "damaged")
    for path in damaged_path.glob("nodes/*/data/*/groups/shard-0"):
        shutil.rmtree(path)
    arguments = ("restore", backup_path, restored_path, *keys, "--shards", 3, "--previous-run")
    assert "--await-exclusions" in run_command(*arguments, damaged_path, expected_exit_code=2).output
    run_command(*arguments, first_path)
    cluster = start_cluster(restored_path)
    trainer.refresh_credentials()
    assert trainer.train_records().excluded_record_count == 40
    check_model(cluster, create_texts(0, 18) + create_texts(58, 100))
    assert json.loads(run_command("audit", restored_path, "--json").stdout)["exclusion_count"] == 40
    run_command("down", restored_path)

    run_command("init", next_path, "--previous-run", restored_path)
    start_cluster(restored_path)
    run_command("refresh", "--credentials", publisher_path)
    assert "restored or next run" in exclude_texts(publisher_path, ["a"], expected_exit_code=1)["error"]
    run_command("down", restored_path)
    cluster = start_cluster(next_path)
    trainer.refresh_credentials()
    run_command("refresh", "--credentials", publisher_path)
    assert exclude_texts(publisher_path, create_texts(18, 48))["missing_record_count"] == 10
    assert get_exclusion_counts(next_path) == (30, 30, 40)
    assert "training waits" in run_command("status", next_path).stdout
    report = exclude_texts(publisher_path, create_texts(40, 58))
    assert (report["missing_record_count"], report["is_awaited"]) == (0, True)
    assert not exclude_texts(publisher_path, create_texts(40, 58), "--complete")["is_awaited"]
    assert trainer.train_records().trained_record_count == 60
    run_command("exclusions", "lift", next_path, "publisher")
    assert trainer.train_records().trained_record_count == 40
    check_model(cluster, create_texts(0, 100))


def test_member_without_a_list_ends_the_wait(tmp_path, start_cluster):
    first_path, next_path, publisher_path = (tmp_path / name for name in ("first", "next", "publisher.toml"))
    run_command("init", first_path, "--nodes", 1, "--shards", 1, "--tag-scheme", "shared-key")
    run_command("member", "add", first_path, "publisher", "--output", publisher_path, "--may-exclude")
    start_cluster(first_path)
    exclude_texts(publisher_path, ["a"])
    run_command("down", first_path)
    run_command("init", next_path, "--previous-run", first_path)
    start_cluster(next_path)
    run_command("refresh", "--credentials", publisher_path)
    assert "DATA" in run_command("exclude", "--credentials", publisher_path, expected_exit_code=2).output
    assert get_exclusion_counts(next_path) == (0, 0, 1)
    assert "training waits" in run_doctor(publisher_path)["exclusions"]["detail"]
    run_command("exclude", "--credentials", publisher_path, "--complete", "--json")
    assert run_doctor(publisher_path, 0)["exclusions"]["status"] == "ok"
    assert get_exclusion_counts(next_path) == (0, 0, 0)


def test_member_that_has_excluded_records_is_not_listed_as_never_connected(start_new_cluster, tmp_path):
    cluster = start_new_cluster(node_count=1, shard_count=1, tag_scheme="shared-key")
    run_command("member", "add", cluster.path, "press", "--output", tmp_path / "press.toml", "--may-exclude")
    exclude_texts(tmp_path / "press.toml", ["withdrawn"])
    output = run_command("member", "list", cluster.path).stdout
    assert "never trained" in output
    assert "never connected" not in output
