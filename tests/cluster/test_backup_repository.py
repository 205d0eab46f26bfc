"""Directories and buckets, concurrent commands, and the schedule."""

import asyncio
import datetime
import errno
import os
import shutil
import socket
import threading
import time
from pathlib import Path
from unittest import mock

import msgspec
import pytest

from bodega.cluster.backup.creation import reclaim_space_on_failure
from bodega.cluster.backup.repository import BackupRepository
from bodega.cluster.backup.restore_point import BackupObject
from bodega.cluster.backup.schedule import repeat_backup
from bodega.cluster.backup.storage import BackupStorage
from bodega.cluster.directory import ClusterDirectory
from bodega.protocol.errors import ConflictError, CorruptionError, InputError, OutcomeUnknownError
from bodega.runtime.disk import Disk
from tests.cluster.backups import Member, back_up_cluster, create_texts, export_keys
from tests.cluster.commands import run_command
from tests.cluster.s3_mock import FORBIDDEN, serve_bucket
from tests.cluster.test_backup_restore import check_audit

URL = "s3://bucket/run"


class SmallPoint(msgspec.Struct):
    number: int
    items: list[BackupObject]

    def list_objects(self):
        return self.items


@pytest.fixture
def bucket_files(monkeypatch):
    with serve_bucket(monkeypatch) as files:
        yield files


@pytest.fixture(params=["directory", "bucket"])
def start_backup(request, bucket_files, tmp_path, monkeypatch):
    """Return a function that writes one object, and returns the repository and an unwritten point."""
    monkeypatch.setattr("bodega.cluster.backup.repository.RestorePoint", SmallPoint)

    def write_object(data):
        repository = BackupRepository(URL if request.param == "bucket" else tmp_path / "a #1 %20")
        repository.start_point()
        return repository, SmallPoint(repository.next_number, [repository.write_parts([data])])

    return write_object


def finish_backup(repository, point):
    repository.write_point(point)
    repository.prune_points(1)
    assert repository.verify_points() == {point.number: []}


@pytest.mark.xfail(strict=True, raises=CorruptionError, reason="K654: an empty file reserves the name")
@pytest.mark.parametrize("start_backup", ["directory"], indirect=True)
def test_backup_that_is_killed_on_a_volume_without_hard_links_blocks_no_later_one(start_backup):
    repository, point = start_backup(b"first")
    with (
        mock.patch("os.link", side_effect=OSError(errno.EPERM, "Operation not permitted")),
        mock.patch("os.rename", side_effect=SystemExit),
        pytest.raises(SystemExit),
    ):
        repository.write_point(point)
    finish_backup(*start_backup(b"second"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K655: the copy is not atomic")
@pytest.mark.parametrize("start_backup", ["directory"], indirect=True)
def test_copy_beside_a_schedule_has_an_intact_restore_point(start_backup, tmp_path):
    repository, point = start_backup(b"first")
    finish_backup(repository, point)
    shutil.copytree(Path(repository.location, "objects"), tmp_path / "copy/objects")
    finish_backup(*start_backup(b"second"))
    shutil.copytree(Path(repository.location, "restore-points"), tmp_path / "copy/restore-points")
    assert [] in BackupRepository(tmp_path / "copy").verify_points().values()


def test_pruning_keeps_the_objects_of_a_running_backup(start_backup):
    finish_backup(*start_backup(b"first"))
    repository, point = start_backup(b"second")
    BackupRepository(repository.location).prune_points(1)
    finish_backup(repository, point)


@pytest.mark.parametrize("is_listing_stale", [False, True])
@pytest.mark.parametrize("overtaking_count", [1, 2])
def test_an_overtaken_backup_changes_no_restore_point(start_backup, overtaking_count, is_listing_stale):
    repository, point = start_backup(b"slow")
    for _ in range(overtaking_count):
        finish_backup(*start_backup(b"fast"))
    numbers = [] if is_listing_stale else repository.list_numbers()
    with mock.patch.object(repository, "list_numbers", return_value=numbers), pytest.raises(ConflictError):
        repository.write_point(point)
    assert repository.verify_points() == {overtaking_count: []}


def test_a_paused_backup_cannot_create_a_restore_point_that_is_being_pruned(start_backup):
    paused_repository, paused_point = start_backup(b"paused")
    for _ in range(2):
        repository, point = start_backup(b"fast")
        repository.write_point(point)
    delete_files = repository._storage.delete_files

    def resume_backup_and_delete_files(directory, names):
        if directory == "objects":
            paused_repository.list_numbers = list  # Its listing precedes the other backups.
            with pytest.raises(ConflictError):
                paused_repository.write_point(paused_point)
        delete_files(directory, names)

    repository._storage.delete_files = resume_backup_and_delete_files
    assert repository.prune_points(1) == [1]
    assert repository.verify_points() == {2: []}
    with pytest.raises(InputError, match="no restore point 1"):
        repository.read_point(1)


@pytest.mark.parametrize("chunk_bytes", [999, 100_000, 2**20])
def test_chunks_have_the_requested_size(start_backup, chunk_bytes):
    repository, point = start_backup(data := bytes(range(250)) * 1200)
    expected = [data[start : start + chunk_bytes] for start in range(0, len(data), chunk_bytes)]
    assert list(repository.iter_chunks(point.items[0], chunk_bytes)) == expected


def test_unusable_locations_are_explained(bucket_files, tmp_path, monkeypatch):
    for location, message in [(URL, "no restore point"), (tmp_path / "a", "no such"), ("ftp://a", "s3://")]:
        assert message in run_command("backups", "verify", location, expected_exit_code=2).stderr
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "wrong")
    assert "403" in run_command("backups", "list", URL, expected_exit_code=1).stderr


def test_a_run_is_restored_from_a_bucket(start_new_cluster, bucket_files, tmp_path):
    cluster = start_new_cluster(node_count=1, tag_scheme="shared-key")
    member = Member(cluster, tmp_path, "member", [])
    for start in (0, 100, 200):
        member.append_texts(create_texts(start, start + 100))
        member.train_records()
        back_up_cluster(cluster, URL, "--keep", 1, "--trust-earlier-files")
        if not start:
            [item] = BackupRepository(URL).read_point(1).history.updates
            bucket_files[f"run/objects/{item.name}"] = b"truncated"
            assert item.name in run_command("backups", "verify", URL, expected_exit_code=1).stdout
    run_command("restore", URL, tmp_path / "restored", *export_keys(cluster, tmp_path), "--nodes", 1)
    check_audit(ClusterDirectory(tmp_path / "restored"), 300)


def test_the_schedule_continues_after_an_outage_and_ends_on_bad_input():
    run_backup = mock.AsyncMock(
        side_effect=[None, OutcomeUnknownError(""), OSError(), InputError("replaced")]
    )
    with mock.patch("asyncio.sleep") as sleep, pytest.raises(InputError, match="replaced"):
        asyncio.run(repeat_backup(run_backup, 3600))
    assert [call.args[0] for call in sleep.call_args_list] == pytest.approx([3600, 300, 300], abs=60)


def test_pruning_works_on_a_full_volume(monkeypatch, tmp_path):
    def refuse_new_file(*_, **__):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    monkeypatch.setattr("bodega.cluster.backup.repository.RestorePoint", SmallPoint)
    for data in (b"older", b"newer"):
        repository = BackupRepository(tmp_path / "backup")
        repository.start_point()
        repository.write_point(SmallPoint(repository.next_number, [repository.write_parts([data])]))
    monkeypatch.setattr("bodega.cluster.backup.storage.open_output_file", refuse_new_file)
    assert repository.prune_points(1) == [1]


def test_schedule_continues_after_an_outage_of_the_volume(monkeypatch, tmp_path):
    def fail_mkdir(*_, **__):
        raise OSError(errno.EIO, os.strerror(errno.EIO))

    async def run_backup():
        nonlocal attempt_count
        attempt_count += 1
        if attempt_count == 3:
            raise asyncio.CancelledError
        with monkeypatch.context() as patch:
            if attempt_count == 2:
                patch.setattr(Path, "mkdir", fail_mkdir)
            BackupRepository(tmp_path / "backup").start_point()

    attempt_count = 0
    with pytest.raises(asyncio.CancelledError):
        asyncio.run(repeat_backup(run_backup, interval_seconds=0))


def test_existing_backup_directory_needs_no_readable_parent(monkeypatch, tmp_path):
    def refuse_parent(_, path):
        if path == tmp_path.resolve():  # Mode 0711 would have no effect for root.
            raise PermissionError(errno.EACCES, os.strerror(errno.EACCES), str(path))

    (backup_path := tmp_path / "backup").mkdir()
    monkeypatch.setattr(Disk, "sync_directory", refuse_parent)
    BackupStorage(backup_path).create_directories("objects")
    assert (backup_path / "objects").is_dir()


@pytest.mark.parametrize("has_earlier_point", [False, True])
@pytest.mark.parametrize("leftover_count", [0, 2])
def test_backup_reclaims_the_space_of_killed_backups(
    monkeypatch, tmp_path, has_earlier_point, leftover_count
):
    """The volume has room for no file beside `capacity` objects, except for restore points."""

    def write_limited_file(storage, name, content, **options):
        is_point = name.startswith("restore-points") and content.getvalue() != b"pruned\n"
        if not is_point and len(os.listdir(tmp_path / "objects")) >= capacity:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        write_file(storage, name, content, **options)

    async def add_point():
        shared_items = previous.items if (previous := repository.start_point()) else []
        items = [repository.write_parts([b"%d %d" % (repository.next_number, index)]) for index in range(2)]
        repository.write_point(point := SmallPoint(repository.next_number, shared_items + items))
        return point

    monkeypatch.setattr("bodega.cluster.backup.repository.RestorePoint", SmallPoint)
    repository, paused_repository = BackupRepository(tmp_path), BackupRepository(tmp_path)
    if has_earlier_point:
        asyncio.run(add_point())
    paused_repository.start_point()
    leftovers = [paused_repository.write_parts([bytes(index)]) for index in range(leftover_count)]
    capacity, write_file = 2 * has_earlier_point + max(1, leftover_count), BackupStorage.write_file
    monkeypatch.setattr(BackupStorage, "write_file", write_limited_file)
    if leftover_count:
        point = asyncio.run(reclaim_space_on_failure(repository, add_point))
        assert len(point.items) == capacity
        with pytest.raises(ConflictError):
            paused_repository.write_point(SmallPoint(paused_repository.next_number, leftovers))
    else:  # The volume is too small.
        with pytest.raises(OSError, match="No space"):
            asyncio.run(reclaim_space_on_failure(repository, add_point))
        assert len(os.listdir(tmp_path / "objects")) == 2 * has_earlier_point
    assert len(repository.list_numbers()) == has_earlier_point + bool(leftover_count)
    assert not repository.list_numbers() or not any(repository.verify_points().values())


@pytest.mark.parametrize("is_newest_damaged", [False, True])
def test_full_volume_is_pruned_after_a_backup_was_killed_before_pruning(
    monkeypatch, tmp_path, is_newest_damaged
):
    async def add_point():
        repository.start_point()
        if len(os.listdir(tmp_path / "objects")) >= 2:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        repository.write_point(point := SmallPoint(repository.next_number, [repository.write_parts([b"a"])]))
        return point

    monkeypatch.setattr("bodega.cluster.backup.repository.RestorePoint", SmallPoint)
    repository = BackupRepository(tmp_path)
    _, newest = (asyncio.run(add_point()) for _ in range(2))
    if is_newest_damaged:
        Path(repository.get_object_location(newest.items[0])).write_bytes(b"b")
        with pytest.raises(CorruptionError):
            asyncio.run(reclaim_space_on_failure(repository, add_point, 1))
    else:
        asyncio.run(reclaim_space_on_failure(repository, add_point, 1))
    assert repository.list_numbers() == ([1, 2] if is_newest_damaged else [2, 3])


def test_repeated_write_of_a_restore_point_is_no_conflict(start_backup, monkeypatch):
    def write_twice(name, content, **options):
        for _ in range(2):
            content.seek(0)
            write_file(name, content, **options)

    repository, point = start_backup(b"first")
    write_file = repository._storage.write_file
    monkeypatch.setattr(repository._storage, "write_file", write_twice)
    finish_backup(repository, point)


def test_silent_bucket_is_an_outage_and_no_damage(bucket_files, monkeypatch):
    monkeypatch.setattr("bodega.cluster.backup.storage._RETRY_TIMEOUT", datetime.timedelta(0))
    monkeypatch.setenv("AWS_TIMEOUT", "50ms")
    with socket.create_server(("127.0.0.1", 0)) as server:
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{server.getsockname()[1]}")
        with pytest.raises(ConnectionError) as failure:
            BackupRepository(URL).find_damage([BackupObject(bytes(16), 1, 1)])
    assert "retries" not in str(failure.value)


@pytest.mark.parametrize("operation", ["read", "write"])
def test_hung_volume_is_an_outage_and_no_damage(monkeypatch, tmp_path, operation):
    def release_volume():
        is_released.set()
        os.close(os.open(path, os.O_RDWR | os.O_NONBLOCK))

    repository, is_released = BackupRepository(tmp_path), threading.Event()
    repository.start_point()
    item = BackupObject(bytes(16), 1, 1)
    os.mkfifo(path := repository.get_object_location(item))  # obstore's `open` then blocks.
    monkeypatch.setattr(Disk, "sync_file", lambda *_: is_released.wait())
    monkeypatch.setattr("bodega.cluster.backup.storage._VOLUME_TIMEOUT_SECONDS", 0.2, raising=False)
    (timer := threading.Timer(10, release_volume)).start()
    try:
        with pytest.raises(ConnectionError, match="has not responded"):
            repository.find_damage([item]) if operation == "read" else repository.write_parts([b"data"])
    finally:
        timer.cancel()
        release_volume()


def test_slow_volume_that_makes_progress_is_no_outage(monkeypatch, tmp_path):
    def sync_slowly(*_):
        durations.append(40)

    repository, durations, data = BackupRepository(tmp_path), [], bytes(13 * 2**20)
    repository.start_point()
    clock = mock.Mock(monotonic=lambda: time.monotonic() + sum(durations))
    monkeypatch.setattr("bodega.cluster.backup.storage.time", clock)
    monkeypatch.setattr(Disk, "sync_file", sync_slowly)
    join_thread = threading.Thread.join
    monkeypatch.setattr(threading.Thread, "join", lambda thread, *_: join_thread(thread, 0))
    assert b"".join(repository.iter_chunks(repository.write_parts([data]))) == data
    assert len(durations) == 4


def test_paused_process_reports_no_hung_volume(monkeypatch, tmp_path):
    def pause_in_first_join(thread, seconds):
        if pauses:
            is_resumed.set()
            join_thread(thread)
        pauses.append(600)

    repository, pauses, is_resumed = BackupRepository(tmp_path), [], threading.Event()
    repository.start_point()
    join_thread = threading.Thread.join
    monkeypatch.setattr("bodega.cluster.backup.storage.time", mock.Mock(monotonic=lambda: sum(pauses)))
    monkeypatch.setattr(Disk, "sync_file", lambda *_: is_resumed.wait())
    monkeypatch.setattr(threading.Thread, "join", pause_in_first_join)
    try:
        assert repository.write_parts([b"data"]).byte_count == 4
    finally:
        is_resumed.set()


def test_tombstone_on_a_full_volume_is_never_visible_as_an_empty_file(monkeypatch, tmp_path):
    def open_file(*arguments, **options):
        descriptor = open_descriptor(*arguments, **options)
        assert not repository.list_numbers()  # The state that a kill would leave.
        return descriptor

    repository, open_descriptor = BackupRepository(tmp_path), os.open
    repository.start_point()
    repository.write_parts([b"unfinished"])
    monkeypatch.setattr(BackupStorage, "write_file", mock.Mock(side_effect=OSError(errno.ENOSPC, "full")))
    monkeypatch.setattr(os, "open", open_file)
    assert repository.discard_unfinished_points()
    assert (repository.start_point(), repository.next_number) == (None, 2)


def test_backup_fails_while_the_previous_exclusions_are_forbidden(start_new_cluster, bucket_files, tmp_path):
    cluster = start_new_cluster(node_count=1, shard_count=1, tag_scheme="shared-key")
    run_command("member", "add", cluster.path, "press", "--output", tmp_path / "press.toml", "--may-exclude")
    back_up_cluster(cluster, URL)
    bucket_files[key := f"run/objects/{BackupRepository(URL).read_point(1).exclusions.name}"] = FORBIDDEN
    assert "403" in run_command("backup", cluster.path, "--output", URL, expected_exit_code=1).stderr
    del bucket_files[key]
    assert back_up_cluster(cluster, URL)["number"] == 2


def test_schedule_ends_if_its_output_is_unusable_from_the_start(tmp_path):
    async def run_backup():
        BackupRepository(tmp_path / "file" / "backup").start_point()

    (tmp_path / "file").touch()
    with pytest.raises(InputError, match="cannot create"):
        asyncio.run(repeat_backup(run_backup, interval_seconds=0))


def test_pruning_a_full_volume_leaves_a_hard_linked_copy_intact(monkeypatch, tmp_path):
    monkeypatch.setattr("bodega.cluster.backup.repository.RestorePoint", SmallPoint)
    repository = BackupRepository(tmp_path / "backup")
    for _ in range(2):
        repository.start_point()
        repository.write_point(SmallPoint(repository.next_number, []))
    shutil.copytree(tmp_path / "backup", tmp_path / "copy", copy_function=os.link)
    error = OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
    monkeypatch.setattr("bodega.cluster.backup.storage.open_output_file", mock.Mock(side_effect=error))
    with pytest.raises(OSError, match="hard link"):
        repository.prune_points(1)
    assert BackupRepository(tmp_path / "copy").list_numbers() == [1, 2]


@pytest.mark.parametrize("name", ["volume", "volume/backup"])
def test_schedule_starts_no_second_backup_while_its_volume_is_unmounted(monkeypatch, tmp_path, name):
    async def run_backup():
        if (attempt := next(attempts)) == 1:
            volume.rename(tmp_path / "disk")
            volume.mkdir()
        elif attempt == 2:
            volume.rmdir()  # It fails unless the mount point is empty.
            (tmp_path / "disk").rename(volume)
        elif attempt == 3:
            raise asyncio.CancelledError
        repository.start_point()
        repository.write_point(SmallPoint(repository.next_number, []))

    monkeypatch.setattr("bodega.cluster.backup.repository.RestorePoint", SmallPoint)
    volume, repository, attempts = tmp_path / "volume", BackupRepository(tmp_path / name), iter(range(4))
    with pytest.raises(asyncio.CancelledError):
        asyncio.run(repeat_backup(run_backup, 0))
    assert repository.list_numbers() == [1, 2]
