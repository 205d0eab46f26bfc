"""The segmented log and the snapshot swap, on real files."""

import itertools
import random
import shutil

import pytest

from bodega.protocol.errors import CorruptionError, InputError
from bodega.protocol.versions import CLUSTER_VERSION_5, CLUSTER_VERSION_6
from bodega.raft.host import ReplicaHost
from bodega.raft.messages import Entry, LogBase, WriteBatch
from bodega.raft.settings import RaftSettings
from bodega.raft.storage import ReplicaDirectory, bootstrap_replica
from bodega.runtime.checked_file import verify_checked_file, write_checked_file
from bodega.runtime.disk import Disk, link_or_copy_file
from bodega.simulation.deterministic.disk import damage_file

SETTINGS = RaftSettings(segment_bytes=6000, entry_cache_bytes=0, max_append_bytes=1000)


class CrashError(Exception):
    pass


class CrashingDisk(Disk):
    """Raises CrashError instead of the sync after `sync_count` others."""

    sync_count = -1

    def sync_file(self, descriptor):
        self.sync_count -= 1
        if self.sync_count == -1:
            raise CrashError

    def sync_directory(self, directory):
        self.sync_file(-1)


def open_log(directory, cluster_version=CLUSTER_VERSION_5):
    store = ReplicaDirectory(CrashingDisk(), directory).open_store(SETTINGS)
    store.get_cluster_version = lambda: cluster_version
    return store, store.load_log()[0]


def write_batch(store, batch):
    location = store.stage_batch(batch)
    store.write_frame()
    store.record_frame(location)
    return location


def read_log(store, log):
    entries = []
    while (index := log.base.index + len(entries) + 1) <= log.last_index:
        locations = store.plan_read(index)
        entries += store.read_entries(locations)[index - locations[0].first_index :]
    return entries


def write_frames(directory, frame_count):
    store, _ = open_log(directory)
    locations = [write_batch(store, WriteBatch(1, i + 1, [Entry(1, b"x" * 500)])) for i in range(frame_count)]
    store.close()
    return locations


def damage_frame(directory, location, offset):
    path = directory / "log" / f"{location.segment:016d}.segment"
    data = bytearray(path.read_bytes())
    data[location.offset + offset] ^= 1
    path.write_bytes(data)


@pytest.mark.parametrize("seed", range(10))
def test_log_equals_a_list_under_replacement_compaction_reuse_and_reopening(tmp_path, seed):
    generator, expected = random.Random(seed), []
    store, log = open_log(tmp_path)
    for term in range(1, 250):
        kept_count = len(expected)
        if generator.random() < 0.15:
            kept_count = generator.randint(log.base.index, len(expected))
        entries = [
            Entry(term, generator.randbytes(generator.randrange(900))) for _ in range(generator.randrange(4))
        ]
        if term >= 20 * seed:
            store.get_cluster_version = lambda: CLUSTER_VERSION_6
        write_batch(store, WriteBatch(term, kept_count + 1, entries))
        if entries:
            expected[kept_count:] = entries
            log.truncate_after(kept_count)
            log.append_entries(entries)
        if generator.random() < 0.1:
            index = generator.randint(log.base.index, log.last_index)
            if metadata := store.plan_compaction(log, index, term):
                store.write_metadata(metadata)
        if generator.random() < 0.05:
            store.close()
            store, log = open_log(tmp_path)
        if term % 10 == 9:
            assert read_log(store, log) == expected[log.base.index :]
    store.close()
    assert log.base.index > 0


@pytest.mark.parametrize("offset", [0, 8, 16, 20, 300])
def test_invalid_last_frame_is_a_torn_write_and_any_other_is_corruption(tmp_path, offset):
    damage_frame(tmp_path, write_frames(tmp_path, 20)[-1], offset)
    store, log = open_log(tmp_path)
    assert log.last_index == 19
    write_batch(store, WriteBatch(2, 20, [Entry(2, b"new")]))
    store.close()
    assert read_log(*open_log(tmp_path))[18:] == [Entry(1, b"x" * 500), Entry(2, b"new")]

    for frame_index in range(19):
        directory = tmp_path / str(frame_index)
        damage_frame(directory, write_frames(directory, 20)[frame_index], offset)
        with pytest.raises(CorruptionError, match=f"frame {frame_index + 1} "):
            open_log(directory)


@pytest.mark.parametrize("max_command_bytes", [30, 1500, 9000])
def test_destruction_of_the_written_blocks_loses_no_synced_frame(tmp_path, max_command_bytes):
    generator, expected = random.Random(0), []
    store, _ = open_log(tmp_path / "replica", CLUSTER_VERSION_6)
    write_at = store._disk.write_at

    def check_power_loss(descriptor, data, offset):
        write_at(descriptor, data, offset)
        copy = shutil.copytree(tmp_path / "replica", tmp_path / str(len(expected)))
        with max(copy.glob("log/*.segment")).open("r+b") as file:
            file.seek(offset)
            file.write(generator.randbytes(len(data)))
        assert read_log(*open_log(copy)) == expected

    store._disk.write_at = check_power_loss
    for index in range(1, 90):
        entry = Entry(1, generator.randbytes(generator.randrange(max_command_bytes)))
        write_batch(store, WriteBatch(1, index, [entry]))
        expected.append(entry)
    store.close()


def test_frame_without_an_intact_copy_is_corruption(tmp_path):
    store, _ = open_log(tmp_path, CLUSTER_VERSION_6)
    for index in range(1, 7):
        write_batch(store, WriteBatch(1, index, [Entry(1, b"command %d" % index)]))
    store.close()
    (path,) = tmp_path.glob("log/*.segment")
    path.write_bytes(path.read_bytes().replace(b"command 3", b"command x", 1))
    assert len(read_log(*open_log(tmp_path))) == 6
    path.write_bytes(path.read_bytes().replace(b"command 3", b"command x"))
    with pytest.raises(CorruptionError, match="frame 3 "):
        open_log(tmp_path)


@pytest.mark.parametrize("cluster_version", [CLUSTER_VERSION_5, CLUSTER_VERSION_6])
@pytest.mark.parametrize("max_command_bytes", [30, 1500, 9000])
def test_each_simulated_bit_flip_damages_a_frame(tmp_path, cluster_version, max_command_bytes):
    generator = random.Random(0)
    store, _ = open_log(tmp_path, cluster_version)
    for index in range(1, 13):
        entry = Entry(1, generator.randbytes(generator.randrange(max_command_bytes)))
        write_batch(store, WriteBatch(1, index, [entry]))
    store.close()
    for path in sorted(tmp_path.glob("log/*.segment")) * 20:
        content = path.read_bytes()
        damage_file(path, generator, truncation_probability=0.0)
        with pytest.raises(CorruptionError):
            store.verify_files()
        path.write_bytes(content)


def test_log_is_packed_for_the_previous_release_below_cluster_version_6(tmp_path):
    first, second, third = write_frames(tmp_path, 3)
    assert [second.offset, third.offset] == [first.byte_count, 2 * first.byte_count]


def test_damage_after_opening_is_found_on_read(tmp_path):
    locations = write_frames(tmp_path, 5)
    store, log = open_log(tmp_path)
    damage_frame(tmp_path, locations[2], 100)
    with pytest.raises(CorruptionError, match="frame 3 "):
        read_log(store, log)


def test_crash_during_snapshot_installation_leaves_the_old_or_the_new_replica(tmp_path):
    outcomes = set()
    for sync_count in itertools.count():
        path, disk = tmp_path / str(sync_count), CrashingDisk()
        write_frames(path, 20)
        directory = ReplicaDirectory(disk, path)
        store = directory.open_store(SETTINGS)
        store.load_log()
        (directory.state_path / "old").touch()
        directory.incoming_path.mkdir()
        (directory.incoming_path / "new").touch()
        disk.sync_count = sync_count
        try:
            directory.install_snapshot(store, store.plan_reset(LogBase(50, 2), 2))
            break
        except CrashError:
            _, log = open_log(path)
            outcomes.add(
                (log.base.index, log.last_index, *(file.name for file in directory.state_path.iterdir()))
            )
            assert not directory.incoming_path.exists()
    assert outcomes == {(0, 20, "old"), (50, 50, "new")}


def list_segments(directory):
    return sorted((directory / "log").glob("*.segment"))


@pytest.mark.parametrize("has_state", [False, True])
def test_missing_metadata_is_corruption(tmp_path, has_state):
    write_frames(tmp_path, 1)
    (tmp_path / "log" / "metadata").unlink()
    if has_state:
        list_segments(tmp_path)[0].unlink()
        (tmp_path / "state" / "checkpoint").touch()
    with pytest.raises(CorruptionError, match="no log" if has_state else "no metadata"):
        open_log(tmp_path)


def test_missing_segment_before_an_empty_one_is_corruption(tmp_path):
    write_frames(tmp_path, 30)
    *_, previous, last = list_segments(tmp_path)
    previous.unlink()
    last.write_bytes(b"")
    with pytest.raises(CorruptionError, match="damaged or missing"):
        open_log(tmp_path)


def test_gap_between_frames_is_corruption(tmp_path):
    store, _ = open_log(tmp_path)
    for first_index in (1, 3):
        write_batch(store, WriteBatch(1, first_index, [Entry(1, b"")]))
    store.close()
    with pytest.raises(CorruptionError, match="lacks entries"):
        open_log(tmp_path)


def test_valid_frame_at_another_frames_offset_is_corruption(tmp_path):
    first, second = write_frames(tmp_path, 2)
    store, _ = open_log(tmp_path)
    (path,) = list_segments(tmp_path)
    path.write_bytes(path.read_bytes()[: first.byte_count] * 2)
    with pytest.raises(CorruptionError, match="frame 2 "):
        store.read_entries([second])


def test_torn_frame_that_ends_in_its_header_is_dropped(tmp_path):
    location = write_frames(tmp_path, 2)[-1]
    (path,) = list_segments(tmp_path)
    path.write_bytes(path.read_bytes()[: location.offset + 10])
    assert open_log(tmp_path)[1].last_index == 1


@pytest.mark.parametrize("voters", ["ab", [], ["a", "a"]], ids=str)
def test_invalid_voters_are_refused(tmp_path, voters):
    with pytest.raises(InputError, match="voters="):
        bootstrap_replica(Disk(), tmp_path, voters)
    with pytest.raises(InputError, match="voters="):
        ReplicaHost("a", tmp_path, Disk(), random.Random(), SETTINGS, None).set_group("group", voters, None)


def test_damaged_file_fails_verification(tmp_path):
    write_checked_file(Disk(), tmp_path / "file", "value", 1)
    verify_checked_file(tmp_path / "file")
    (tmp_path / "file").write_bytes((tmp_path / "file").read_bytes().replace(b"value", b"valuE"))
    with pytest.raises(CorruptionError, match="checksum"):
        verify_checked_file(tmp_path / "file")


def test_link_never_overwrites_its_target(tmp_path):
    for name in ("source", "target"):
        (tmp_path / name).write_text(name)
    with pytest.raises(FileExistsError):
        link_or_copy_file(tmp_path / "source", tmp_path / "target")
