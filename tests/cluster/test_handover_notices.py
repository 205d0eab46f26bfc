"""What a restore, a lift and a resumption do for revoked members, unknown names and replaced runs."""

import json

from tests.cluster import test_replaced_runs
from tests.cluster.backups import back_up_cluster
from tests.cluster.commands import run_command
from tests.cluster.test_exclusions import exclude_texts
from tests.cluster.test_replaced_runs import count_stored_exclusions, read_restored_exclusions

cluster, restore_backup = test_replaced_runs.cluster, test_replaced_runs.restore_backup


def list_awaited_names(cluster):
    policies = [member.policy for member in read_restored_exclusions(cluster)]
    numbers = {policy.member_number for policy in policies if policy.awaited_record_count}
    return sorted(member.name for member in cluster.read_roster().members if member.number in numbers)


def test_restore_does_not_await_a_member_that_the_backup_lists_as_revoked(
    cluster, restore_backup, tmp_path, caplog
):
    for name in ("active", "late"):
        run_command("member", "add", cluster.path, name, "--output", tmp_path / name, "--may-exclude")
    exclude_texts(tmp_path / "press.toml", ["a", "b"])
    run_command("member", "revoke", cluster.path, "press")
    back_up_cluster(cluster, tmp_path / "backup")
    restored = restore_backup("restored", "--await-exclusions", "--revoke", "late")
    assert list_awaited_names(restored) == ["active", "late"]
    assert count_stored_exclusions(restored) == 2
    assert "does not wait for 'press'" in caplog.text
    assert "waits for 'late', which is revoked" in caplog.text
    assert "'active'" not in caplog.text


def test_wait_for_a_member_that_is_revoked_after_the_restore_can_end_without_a_lift(
    cluster, restore_backup, tmp_path
):
    exclude_texts(tmp_path / "press.toml", ["a"])
    restored = restore_backup("restored", "--await-exclusions")
    run_command("up", restored.path, "--detach")
    run_command("member", "revoke", restored.path, "press")
    run_command("exclusions", "end-wait", restored.path, "press")
    (row,) = json.loads(run_command("exclusions", "list", restored.path, "--json").stdout)
    assert (row["record_count"], row["awaited_record_count"]) == (1, 0)


def test_restore_reports_unknown_names_to_revoke(cluster, restore_backup, tmp_path, caplog):
    run_command("operator", "add", cluster.path, "admin", "--output", tmp_path / "admin.toml")
    restore_backup("correct", "--trial", "--revoke-operator", "admin", "--revoke", "press")
    assert "regardless" not in caplog.text
    restore_backup("misspelled", "--trial", "--revoke-operator", "admn", "--revoke", "pres")
    assert "no member 'pres'" in caplog.text
    assert "no operator 'admn', only ['admin']" in caplog.text


def test_sealed_run_refuses_a_lift(cluster, restore_backup):
    restored = restore_backup("restored")
    refusal = run_command("exclusions", "lift", cluster.path, "press", expected_exit_code=2).stderr
    assert "make the change in the new run" in refusal
    run_command("exclusions", "allow", cluster.path, "--successor", restored.path)
    run_command("exclusions", "lift", cluster.path, "press")
