"""The list of tags that expiries have freed."""

import asyncio

import msgspec
import numpy as np
import pytest

from bodega.protocol.errors import CorruptionError, FormatVersionError
from bodega.protocol.identity import get_registrant_value
from bodega.protocol.limits import MAX_FREED_FINGERPRINTS
from bodega.protocol.records.tags import compute_fingerprints, decode_tags
from bodega.protocol.shard_messages import ClaimTags, ListFreedTags, ReadOverflowFilter
from bodega.protocol.versions import CLUSTER_VERSION_5, CLUSTER_VERSION_6
from bodega.runtime.checked_file import write_checked_file
from bodega.shard import expiry_log, freed_set
from bodega.shard.state import AddHolder, decode_command
from bodega.shard.storage import EXPIRIES_FILE_NAME, EXPIRIES_FORMAT_VERSION
from tests.shard.shard_harness import create_tags, run_scenario, wait_until

MEMBER, OTHER_MEMBER = 1, 2


def encode_fingerprints(numbers):
    return compute_fingerprints(decode_tags(create_tags(numbers))).tobytes()


async def list_freed_tags(harness, position=0, member_number=OTHER_MEMBER):
    """Return the fingerprints that the member's gateway would pass to it, and the next position."""
    fingerprints, value = b"", get_registrant_value(member_number)
    while position < harness.leader.collect_events(None).freed_position:
        page = await harness.send_request(ListFreedTags(0, position, np.array([value], "<u2").tobytes()))
        assert set(page.holder_fingerprints) <= {value}
        data = page.fingerprints + page.holder_fingerprints.get(value, b"")
        assert len(data) <= 4 * MAX_FREED_FINGERPRINTS
        fingerprints, position = fingerprints + data, page.position
    return fingerprints, position


async def list_notified_members(harness, member_numbers):
    return [number for number in member_numbers if (await list_freed_tags(harness, 0, number))[0]]


async def free_shared_tags(harness, numbers):
    session_id = await harness.open_session()
    for start in range(0, len(numbers), 10_000):
        await harness.register_tags(OTHER_MEMBER, numbers[start : start + 10_000])
        await harness.claim_tags(session_id, numbers[start : start + 10_000])
    await harness.expire_session(session_id)


def test_only_unclaimed_tags_that_the_member_has_registered_are_listed(tmp_path):
    async def scenario(harness):
        await harness.register_tags(100_000, range(6))
        await harness.register_tags(OTHER_MEMBER, range(2, 8))
        holder, successor = await harness.open_session(100_000), await harness.open_session(3)
        await harness.claim_tags(holder, range(10))
        await harness.accept_update(holder, (3, 4))
        assert await list_freed_tags(harness) == (b"", 0)
        await harness.expire_session(holder)
        await harness.claim_tags(successor, [4])
        assert await list_freed_tags(harness) == (encode_fingerprints([2, 5, 6, 7]), 9)
        assert await list_freed_tags(harness, 0, 100_000) == (encode_fingerprints([0, 1, 2, 5]), 9)
        assert await list_freed_tags(harness, 0, 3) == (b"", 9)
        await harness.claim_tags(successor, [6])
        assert await list_freed_tags(harness) == (encode_fingerprints([2, 5, 7]), 9)
        assert await list_freed_tags(harness, 9) == (b"", 9)
        await harness.expire_session(successor)
        assert await list_freed_tags(harness, 9) == (encode_fingerprints([4, 6]), 11)

    run_scenario(tmp_path, scenario)


@pytest.mark.parametrize("flushes", [False, True])
@pytest.mark.parametrize(("holder_count", "is_broadcast"), [(5, False), (256, False), (1100, True)])
def test_only_a_tag_with_very_many_holders_goes_to_all(tmp_path, holder_count, is_broadcast, flushes):
    async def scenario(harness):
        session_id = await harness.open_session()
        await harness.claim_tags(session_id, [7])
        for member_number in range(1, holder_count + 1):  # All of them register after the grant.
            await harness.register_tags(member_number, [7])
            if flushes and member_number in (1, 3, holder_count):
                await harness.replicas[1].save_checkpoint()
        await harness.expire_session(session_id)
        await harness.change_leader()
        holders = [1, 2, 3, 4, holder_count]
        assert await list_notified_members(harness, [*holders, 9999]) == holders + [9999] * is_broadcast

    run_scenario(tmp_path, scenario)


@pytest.mark.parametrize("flushes", [False, True])
def test_tags_that_were_shared_before_the_upgrade_go_to_all(tmp_path, flushes):
    async def scenario(harness):
        for member_number, numbers in [(1, [7, 8]), (2, [7]), (3, [7])]:
            await harness.register_tags(member_number, numbers)
            if flushes:
                await harness.leader.save_checkpoint()
        assert not any(isinstance(decode_command(command), AddHolder) for command in harness.log)
        harness.context.config.manifest.initial_cluster_version = CLUSTER_VERSION_6
        await harness.register_tags(4, [7, 8])
        await harness.claim_tags(session_id := await harness.open_session(), [7, 8])
        await harness.expire_session(session_id)
        for member_number, numbers in [(1, [7, 8]), (3, [7]), (4, [7, 8]), (5, [7])]:
            assert (await list_freed_tags(harness, 0, member_number))[0] == encode_fingerprints(numbers)
        digests = [await replica.compute_state_digest() for replica in harness.replicas]
        assert digests[0] == digests[1]

    run_scenario(tmp_path, scenario, cluster_version=CLUSTER_VERSION_5)


def test_gateway_of_the_previous_release_gets_the_tags_of_every_member(tmp_path):
    async def scenario(harness):
        await harness.register_tags(MEMBER, [1, 2])
        await free_shared_tags(harness, [2, 3])
        page = msgspec.to_builtins(await harness.send_request(ListFreedTags(0, 0)), builtin_types=[bytes])
        assert page["unshared_fingerprints"] == {1: encode_fingerprints([2]), 2: encode_fingerprints([2, 3])}

    run_scenario(tmp_path, scenario)


def test_tag_that_is_freed_twice_is_listed_after_either_position(tmp_path):
    async def scenario(harness):
        await free_shared_tags(harness, [1, 2])
        await free_shared_tags(harness, [1])
        assert await list_freed_tags(harness) == (encode_fingerprints([2, 1]), 3)
        assert await list_freed_tags(harness, 2) == (encode_fingerprints([1]), 3)

    run_scenario(tmp_path, scenario)


def test_grant_that_never_commits_hides_no_freed_tag(tmp_path):
    async def scenario(harness):
        await free_shared_tags(harness, [1])
        session_id = await harness.open_session()
        harness.leadership.is_paused = True
        claim = asyncio.create_task(harness.claim_tags(session_id, [1]))
        await wait_until(lambda: harness.leadership.pending)
        assert (await harness.send_request(ListFreedTags(0, 0))).position == 0
        await harness.change_leader()
        await asyncio.gather(claim, return_exceptions=True)
        assert await list_freed_tags(harness) == (encode_fingerprints([1]), 1)

    run_scenario(tmp_path, scenario)


def test_concurrent_readers_each_get_every_page(tmp_path):
    async def scenario(harness):
        await free_shared_tags(harness, range(100_000))
        await free_shared_tags(harness, range(100_000, 100_005))
        expected = (encode_fingerprints(range(100_005)), 100_005)
        assert await asyncio.gather(*(list_freed_tags(harness) for _ in range(3))) == [expected] * 3
        assert await list_freed_tags(harness) == expected

    run_scenario(tmp_path, scenario)


@pytest.mark.parametrize("source", ["follower", "restart", "snapshot"])
def test_list_and_positions_survive_a_change_of_leader(tmp_path, source):
    async def scenario(harness):
        await free_shared_tags(harness, range(5))
        await harness.replicas[1].save_checkpoint()
        await free_shared_tags(harness, range(5, 8))
        if source == "snapshot":
            (tmp_path / "third").mkdir()
            await harness.replicas[1].export_snapshot(tmp_path / "third")
        if source != "follower":
            await harness.replicas[1].close()
            harness.replicas[1] = await harness.open_replica("third" if source == "snapshot" else "second")
        await harness.change_leader()
        assert await list_freed_tags(harness) == (encode_fingerprints(range(8)), 8)
        assert await list_freed_tags(harness, 8) == (b"", 8)

    run_scenario(tmp_path, scenario)


def test_replay_after_a_crash_before_the_checkpoint_repeats_nothing(tmp_path):
    async def scenario(harness):
        await free_shared_tags(harness, range(5))
        await harness.replicas[1]._storage._save_expiries()
        await harness.replicas[1].close()
        harness.replicas[1] = await harness.open_replica("second")
        assert [expiry.stop_position for expiry in harness.replicas[1]._storage.expiry_log.expiries] == [5]

    run_scenario(tmp_path, scenario)


@pytest.mark.parametrize("settings", [{"max_retained_freed_tags": 3}, {"freed_tag_retention_seconds": 0.0}])
def test_old_expiries_are_dropped(tmp_path, settings, monkeypatch):
    monkeypatch.setattr(expiry_log, "_MIN_RETENTION_SECONDS", 0.0)

    async def scenario(harness):
        await free_shared_tags(harness, range(5))
        assert await list_freed_tags(harness) == (encode_fingerprints(range(5)), 5)
        await asyncio.sleep(0.01)
        await free_shared_tags(harness, range(5, 9))
        assert await list_freed_tags(harness) == (encode_fingerprints(range(5, 9)), 9)

    run_scenario(tmp_path, scenario, **settings)


def test_damaged_or_newer_expiries_file_is_refused(tmp_path):
    async def scenario(harness):
        (tmp_path / "third").mkdir()
        path = tmp_path / "third" / EXPIRIES_FILE_NAME
        write_checked_file(harness.disk, path, [], EXPIRIES_FORMAT_VERSION + 1)
        with pytest.raises(FormatVersionError):
            await harness.open_replica("third")
        path.write_bytes(path.read_bytes()[:-1])
        with pytest.raises(CorruptionError):
            await harness.open_replica("third")

    run_scenario(tmp_path, scenario)


def test_fingerprint_is_the_first_four_bytes():
    tags = np.random.default_rng(0).bytes(32)
    assert compute_fingerprints(decode_tags(tags)).tobytes() == tags[:4] + tags[16:20]


def test_new_leader_answers_a_late_position_with_its_first_reply(tmp_path):
    async def scenario(harness):
        await free_shared_tags(harness, range(50_000))
        await harness.change_leader()
        await free_shared_tags(harness, range(50_000, 50_005))
        page = await harness.send_request(ListFreedTags(0, 50_000), OTHER_MEMBER)
        assert page.holder_fingerprints == {OTHER_MEMBER: encode_fingerprints(range(50_000, 50_005))}
        assert page.position == 50_005
        assert await list_freed_tags(harness) == (encode_fingerprints(range(50_005)), 50_005)

    run_scenario(tmp_path, scenario)


def test_recent_tags_beyond_the_limit_are_listed_and_confirmed_also_after_a_restart(tmp_path):
    async def scenario(harness):
        for start in (0, 4, 8):
            await free_shared_tags(harness, range(start, start + 4))
        await harness.replicas[1].save_checkpoint()
        await harness.replicas[1].close()
        harness.replicas[1] = await harness.open_replica("second")
        await harness.change_leader()
        assert await list_freed_tags(harness) == (encode_fingerprints(range(12)), 12)
        claim = ClaimTags(0, await harness.open_session(), create_tags([0, 99, 11]), report_takeovers=True)
        result = await harness.send_request(claim, MEMBER)
        assert np.frombuffer(result.takeover_offsets, "<u4").tolist() == [0, 2]

    run_scenario(tmp_path, scenario, max_retained_freed_tags=3)


def test_expiries_file_with_an_overflow_filter_opens(tmp_path):
    async def scenario(harness):
        (tmp_path / "third").mkdir()
        expiries = [[4, 0, b"", 1.0, bytes(64)], [6, 1, create_tags([1, 2]), 1.0, b""]]
        write_checked_file(harness.disk, tmp_path / "third" / EXPIRIES_FILE_NAME, expiries, 1)
        harness.replicas.append(replica := await harness.open_replica("third"))
        assert replica._storage.expiry_log.read_tags(0, 9)[0].tobytes() == create_tags([1, 2])

    run_scenario(tmp_path, scenario)


def test_freed_set_drops_its_oldest_tags(monkeypatch):
    monkeypatch.setattr(freed_set, "_MAX_TAG_COUNT", 8)
    monkeypatch.setattr(freed_set, "_MAX_MERGED_TAG_COUNT", 4)
    tags, tag_set = decode_tags(create_tags(range(12))), freed_set.FreedTagSet()
    for second in range(6):
        tag_set.add_tags(tags[2 * second : 2 * second + 2], second)
    tag_set.remove_old_tags(1)
    assert tag_set.match_tags(tags).tolist() == [False] * 4 + [True] * 8
    tag_set.remove_old_tags(4)
    assert tag_set.match_tags(tags).tolist() == [False] * 8 + [True] * 4


def test_member_of_the_previous_release_gets_an_empty_overflow_filter(tmp_path):
    """It then looks up all of its tags."""

    async def read_filter(harness):
        await free_shared_tags(harness, range(10))
        assert (await harness.send_request(ReadOverflowFilter(0, 0), OTHER_MEMBER)).data == b""

    run_scenario(tmp_path, read_filter)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K960: only a checkpoint shrinks the file")
def test_checkpoint_is_due_once_the_saved_expiries_are_dropped(tmp_path, monkeypatch):
    async def scenario(harness):
        await free_shared_tags(harness, range(1000))
        await harness.leader.save_checkpoint()
        monkeypatch.setattr(expiry_log, "_MIN_RETENTION_SECONDS", 0.0)
        log = harness.leader._storage.expiry_log
        log.record_events([], log.stop_position)
        if log.expiries or (harness.leader._storage._directory / EXPIRIES_FILE_NAME).stat().st_size < 16_000:
            pytest.fail("the freed tags must be in the file only")
        assert harness.leader.is_checkpoint_due(0)

    settings = {"max_retained_freed_tags": 0, "checkpoint_log_bytes": 1000, "idle_checkpoint_seconds": 0.0}
    run_scenario(tmp_path, scenario, **settings)
