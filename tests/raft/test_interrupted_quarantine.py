"""A move of a replica's data to damaged/, or back, that a disk error or a power loss interrupts."""

import errno
import itertools
from pathlib import Path

import pytest

from bodega.protocol.errors import CorruptionError
from bodega.raft.messages import Damage
from bodega.raft.settings import RaftSettings
from bodega.raft.storage import ReplicaDirectory, bootstrap_replica
from bodega.runtime.disk import Disk
from tests.durability.power_loss import PowerLossSweep

IO_DAMAGE = Damage(None, is_io_error=True)


def create_replica(path):
    bootstrap_replica(Disk(), path, ["a", "b", "c"])
    (path / "state" / "checkpoint").write_text("own")
    return ReplicaDirectory(Disk(), path)


def read_last_index(directory):
    store = directory.open_store(RaftSettings())
    try:
        return store.load_log()[0].last_index
    finally:
        store.close()


def run_with_failure(operation, failed_step):
    """Return whether `operation` had fewer steps."""
    steps = itertools.count()

    def add_failure(function):
        def call_or_fail(*arguments):
            if next(steps) == failed_step:
                raise OSError(errno.EIO, "injected")
            return function(*arguments)

        return call_or_fail

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Disk, "sync_directory", add_failure(Disk.sync_directory))
        patch.setattr(Path, "rename", add_failure(Path.rename))
        try:
            operation()
        except OSError:
            return False
    return True


@pytest.mark.parametrize("moves_back", [False, True])
def test_own_data_is_in_use_or_can_move_back_after_a_failure_at_any_step(tmp_path, moves_back):
    for failed_step in itertools.count():
        directory = create_replica(tmp_path / str(failed_step))
        if moves_back:
            directory.quarantine_data(IO_DAMAGE)
            assert read_last_index(directory) == 0
            is_complete = run_with_failure(directory.restore_quarantined_data, failed_step)
        else:
            is_complete = run_with_failure(lambda d=directory: d.quarantine_data(IO_DAMAGE), failed_step)
        read_last_index(directory)
        if directory.read_damage():
            assert directory.has_quarantined_data()
            directory.restore_quarantined_data()
        assert (read_last_index(directory), (directory.state_path / "checkpoint").read_text()) == (1, "own")
        if is_complete:
            assert failed_step >= 4
            return


def test_partial_copy_from_the_peers_never_counts_as_own_data(tmp_path):
    directory = create_replica(tmp_path / "replica")
    directory.quarantine_data(IO_DAMAGE)
    read_last_index(directory)
    directory.release_quarantined_data()
    assert not list(directory.path.rglob("checkpoint"))
    read_last_index(directory)
    assert not directory.has_quarantined_data()
    directory.quarantine_data(IO_DAMAGE)
    assert not directory.has_quarantined_data()
    directory.finish_repair(keeps_damaged_data=False)
    assert not list(directory.path.iterdir())


@pytest.mark.parametrize("operation", ["restore_quarantined_data", "release_quarantined_data"])
def test_only_the_complete_own_data_can_move_back_after_a_power_loss(tmp_path, operation):
    sweep = PowerLossSweep(tmp_path, copies_per_operation=0)
    create_replica(path := sweep.root / "replica").quarantine_data(IO_DAMAGE)
    directory = ReplicaDirectory(sweep.disk, path)
    assert read_last_index(directory) == 0
    (directory.state_path / "checkpoint").write_text("from a peer")
    sweep.disk.mount_directory(sweep.root)
    sweep.copies_per_operation = 20
    getattr(directory, operation)()
    sweep.cut_power()
    for root, disk, _ in sweep.iter_copies():
        directory = ReplicaDirectory(disk, root / "replica")
        try:
            read_last_index(directory)
        except CorruptionError:  # The copy from the peers is partly deleted. The supervisor does the same.
            directory.quarantine_data(Damage(None))
        if directory.read_damage():
            if operation == "release_quarantined_data" and not directory.has_quarantined_data():
                continue
            directory.restore_quarantined_data()
        assert (read_last_index(directory), (directory.state_path / "checkpoint").read_text()) == (1, "own")
