"""Random sequences of changes, backups, restores and next runs on real processes.

No change that a command has confirmed may be lost, unless the operator has confirmed that loss.
"""

import asyncio
import dataclasses
import itertools
import os
import random
import signal
from pathlib import Path

import pytest
from click.testing import CliRunner

from bodega.cli.main import main
from bodega.cluster.backup.repository import BackupRepository
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.launcher import launch_cluster, stop_cluster
from bodega.protocol.identity import Role
from bodega.protocol.revocations import is_key_revoked
from tests.cluster.backups import export_keys
from tests.cluster.commands import get_pids, run_command, wait_until
from tests.cluster.test_replaced_runs import count_stored_exclusions, get_run_id

# Raise both for a long run.
SEED_COUNT = int(os.environ.get("BODEGA_HANDOVER_SEED_COUNT", 1))
STEP_COUNT = int(os.environ.get("BODEGA_HANDOVER_STEP_COUNT", 10))


def try_command(*arguments):
    result = CliRunner().invoke(main, list(map(str, arguments)), catch_exceptions=False)
    print(*arguments, "->", result.exit_code, result.stderr)  # Pytest shows it after a failure.
    return result.exit_code == 0


@dataclasses.dataclass
class ConfirmedChanges:
    exclusion_count: int = 0
    revoked_keys: tuple = ()


class OperatorModel:
    """Each step acts on the run in use, or by mistake on one that it has replaced."""

    def __init__(self, cluster: ClusterDirectory, directory: Path, generator: random.Random):
        self.clusters = [cluster]
        self._current = cluster
        self._replaced = []  # By `_current`, since the last next run.
        self._random = generator
        self._paths = (directory / f"file-{number}" for number in itertools.count())
        self._confirmed = ConfirmedChanges()
        self._credentials_path = next(self._paths)
        run_command(
            "member", "add", cluster.path, "press", "--output", self._credentials_path, "--may-exclude"
        )
        self._start_backups()

    def run_step(self):
        steps = [self.exclude_record, self.revoke_key, self.restore_backup] * 3
        steps += [self.lift_exclusions, self.add_restore_point, self.stop_run, self.start_next_run]
        self._random.choice(steps)()

    def exclude_record(self, cluster=None):
        cluster = cluster or self._choose_run()
        (path := next(self._paths).with_suffix(".jsonl")).write_text(f'{{"text": "{path.name}"}}\n')
        is_confirmed = self._exclude_records(cluster, path)
        assert is_confirmed == (cluster is self._current)
        self._confirmed.exclusion_count += is_confirmed

    def revoke_key(self):
        self._start_run(self._current)
        name = (path := next(self._paths)).name
        run_command("member", "add", self._current.path, name, "--output", path)
        roster, cluster = self._current.read_roster(), self._choose_run()
        key = roster.find_current_key(roster.find_member(name), Role.MEMBER)
        if cluster is self._current and self._random.random() < 0.5:
            is_confirmed = try_command("member", "reissue", cluster.path, name, "--output", f"{path}-2")
        else:
            is_confirmed = try_command("member", "revoke", cluster.path, name, "--unlisted")
        assert is_confirmed == (cluster is self._current)
        self._confirmed.revoked_keys += (key,) * is_confirmed

    def lift_exclusions(self):
        self._start_run(self._current)
        assert try_command("exclusions", "lift", self._current.path, "press")
        self._confirmed.exclusion_count = self._backed_up.exclusion_count = 0

    def add_restore_point(self):
        self._start_run(self._current)
        assert try_command("backup", self._current.path, "--output", self._backup_path, "--keep", 3)
        self._backed_up = dataclasses.replace(self._confirmed)

    def stop_run(self):
        pids = filter(None, get_pids(self._current).values())
        for pid in pids if self._random.random() < 0.5 else ():
            os.kill(pid, signal.SIGKILL)
        stop_cluster(self._current)
        wait_until(self._current.is_stopped)

    def restore_backup(self):
        if self._random.random() < 0.3:
            self.stop_run()
        previous = self._random.choice([None, self._current, self._current, *self._replaced[-1:]])
        number = self._random.choice(BackupRepository(self._backup_path).list_numbers())
        self.clusters.append(restored := ClusterDirectory(next(self._paths)))
        command = ["restore", self._backup_path, restored.path, *self._keys, "--nodes", 1]
        command += ["--restore-point", number, *(["--previous-run", previous.path] if previous else [])]
        expected = self._confirmed
        if not (is_complete := try_command(*command)):
            assert previous is not self._current
            assert try_command(*command, "--trust-backup-members")
            expected = self._confirmed if previous is self._current else self._backed_up
        count = count_stored_exclusions(restored)
        assert count == expected.exclusion_count if is_complete else count >= expected.exclusion_count
        self._check_revocations(restored, expected)
        if self._random.random() < 0.25:
            self._start_run(self._current)
            assert try_command("exclusions", "allow", self._current.path, "--abandon", get_run_id(restored))
            return
        # An unread run is not suspended, so the operator must not use it again.
        self._replaced = [self._current] if is_complete or previous is self._current else []
        for cluster in self.clusters:
            if cluster not in self._replaced:
                stop_cluster(cluster)
        self._current = restored
        self._confirmed = ConfirmedChanges(count, expected.revoked_keys)

    def start_next_run(self):
        self.clusters.append(next_run := ClusterDirectory(next(self._paths)))
        for cluster in self._replaced:
            assert not try_command("init", next_run.path, "--previous-run", cluster.path)
            stop_cluster(cluster)
        assert try_command("init", next_run.path, "--previous-run", self._current.path)
        (policy,) = next_run.read_config().plan.exclusion_policies
        assert policy.awaited_record_count == self._confirmed.exclusion_count
        self._check_revocations(next_run, self._confirmed)
        previous, self._current, self._replaced = self._current, next_run, []
        self.exclude_record(previous)
        stop_cluster(previous)
        self._confirmed.exclusion_count = 0
        assert self._exclude_records(next_run, "--complete")
        self._start_backups()

    def _choose_run(self):
        return self._random.choice([self._current, self._current, *self._replaced])

    def _start_run(self, cluster):
        if cluster.is_stopped():
            asyncio.run(launch_cluster(cluster))

    def _start_backups(self):
        self._backup_path = next(self._paths)
        self._keys = export_keys(self._current, self._backup_path.parent)
        self.add_restore_point()

    def _exclude_records(self, cluster, *arguments):
        self._start_run(cluster)
        run_command("member", "renew", cluster.path, "press", "--output", path := next(self._paths))
        return try_command("exclude", "--credentials", path, "--state-directory", f"{path}-state", *arguments)

    def _check_revocations(self, cluster, expected):
        revocation_ids = cluster.read_roster().list_revocation_ids()
        assert [key for key in expected.revoked_keys if not is_key_revoked(key, revocation_ids)] == []


@pytest.mark.timeout(30 * STEP_COUNT)
@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_no_confirmed_change_is_lost_without_the_operators_confirmation(start_new_cluster, tmp_path, seed):
    cluster = start_new_cluster(node_count=1, shard_count=1, tag_scheme="shared-key")
    model = OperatorModel(cluster, tmp_path, random.Random(seed))
    try:
        for _ in range(STEP_COUNT):
            model.run_step()
        model.restore_backup()
    finally:
        for cluster in model.clusters:
            if cluster.config_path.exists():
                stop_cluster(cluster)
