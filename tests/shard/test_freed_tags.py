"""The list of tags that expiries have freed."""

import asyncio

import msgspec
import numpy as np
import pytest

from bodega.protocol.errors import CorruptionError, FormatVersionError
from bodega.protocol.limits import FILTER_PAGE_COUNT, MAX_FREED_FINGERPRINTS
from bodega.protocol.overflow_filter import FILTER_BYTES, compute_filter_bits, match_filter
from bodega.protocol.shard_messages import ClaimTags, ListFreedTags, LookUpTags, ReadOverflowFilter
from bodega.protocol.tags import compute_fingerprints, decode_tags
from bodega.runtime.checked_file import write_checked_file
from bodega.shard import freed_set
from bodega.shard.storage import EXPIRIES_FILE_NAME, EXPIRIES_FORMAT_VERSION
from tests.shard.shard_harness import create_tags, run_scenario

MEMBER, OTHER_MEMBER = 1, 2


def encode_fingerprints(numbers):
    return compute_fingerprints(decode_tags(create_tags(numbers))).tobytes()


async def list_freed_tags(harness, position=0):
    fingerprints, has_more = b"", True
    while has_more:
        freed = await harness.send_request(ListFreedTags(0, position), OTHER_MEMBER)
        assert len(freed.fingerprints) <= 4 * MAX_FREED_FINGERPRINTS
        fingerprints, position = fingerprints + freed.fingerprints, freed.position
        has_more = position < harness.leader.collect_events(None).freed_position
    return fingerprints, position


async def free_shared_tags(harness, numbers):
    session_id = await harness.open_session()
    for start in range(0, len(numbers), 10_000):
        await harness.register_tags(OTHER_MEMBER, numbers[start : start + 10_000])
        await harness.claim_tags(session_id, numbers[start : start + 10_000])
    await harness.expire_session(session_id)


def test_only_unclaimed_tags_of_another_member_are_listed(tmp_path):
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
        await harness.claim_tags(successor, [6])
        assert await list_freed_tags(harness) == (encode_fingerprints([2, 5, 7]), 9)
        assert await list_freed_tags(harness, 9) == (b"", 9)
        await harness.expire_session(successor)
        assert await list_freed_tags(harness, 9) == (encode_fingerprints([4, 6]), 11)

    run_scenario(tmp_path, scenario, freed_tag_recheck_seconds=0.0)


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
def test_old_expiries_are_dropped(tmp_path, settings):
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
        assert (page.fingerprints, page.position) == (encode_fingerprints(range(50_000, 50_005)), 50_005)
        assert await list_freed_tags(harness) == (encode_fingerprints(range(50_005)), 50_005)

    run_scenario(tmp_path, scenario)


def test_lookup_finds_the_tags_that_overflowed_the_list_also_after_a_restart(tmp_path):
    async def scenario(harness):
        for start in (0, 4, 8):
            await free_shared_tags(harness, range(start, start + 4))
        await harness.claim_tags(await harness.open_session(), [1])
        await harness.replicas[1].save_checkpoint()
        await harness.replicas[1].close()
        harness.replicas[1] = await harness.open_replica("second")
        await harness.change_leader()
        pages = [await harness.send_request(ListFreedTags(0, position), OTHER_MEMBER) for position in (7, 8)]
        assert [page.has_gap for page in pages] == [True, False]
        result = await harness.send_request(LookUpTags(0, create_tags([0, 1, 7, 99])), OTHER_MEMBER)
        assert list(result.freed_flags) == [1, 0, 1, 0]
        pages = [
            await harness.send_request(ReadOverflowFilter(0, index), OTHER_MEMBER)
            for index in range(FILTER_PAGE_COUNT)
        ]
        is_match = match_filter(
            b"".join(page.data for page in pages), decode_tags(create_tags([0, 1, 7, 99]))
        )
        assert list(is_match) == [True, True, True, False]

    run_scenario(tmp_path, scenario, max_retained_freed_tags=3)


def test_saturated_filter_makes_no_other_tag_count_as_freed(tmp_path):
    async def scenario(harness):
        for start in (0, 4, 8):
            await free_shared_tags(harness, range(start, start + 4))
        overflows = harness.leader._storage.expiry_log.overflows
        overflows[0] = msgspec.structs.replace(overflows[0], overflow_filter=b"\xff" * FILTER_BYTES)
        result = await harness.send_request(LookUpTags(0, create_tags([0, 99])), OTHER_MEMBER)
        assert list(result.freed_flags) == [1, 0]
        claim = ClaimTags(0, await harness.open_session(), create_tags([0, 99, 11]), report_takeovers=True)
        result = await harness.send_request(claim, MEMBER)
        assert np.frombuffer(result.takeover_offsets, "<u4").tolist() == [0, 2]

    run_scenario(tmp_path, scenario, max_retained_freed_tags=3)


def test_freed_set_is_incomplete_until_its_evicted_tags_are_old(monkeypatch):
    monkeypatch.setattr(freed_set, "_MAX_TAG_COUNT", 8)
    monkeypatch.setattr(freed_set, "_MAX_MERGED_TAG_COUNT", 4)
    tags, tag_set = decode_tags(create_tags(range(12))), freed_set.FreedTagSet()
    for second in range(6):
        tag_set.add_tags(tags[2 * second : 2 * second + 2], second)
    tag_set.remove_old_tags(1)
    assert (tag_set.is_complete, tag_set.match_tags(tags).tolist()) == (False, [False] * 4 + [True] * 8)
    tag_set.remove_old_tags(4)
    assert (tag_set.is_complete, tag_set.match_tags(tags).tolist()) == (True, [False] * 8 + [True] * 4)


def test_filter_bits_are_those_of_the_protocol():
    tags = np.array([[5 << 52 | 63 << 46 | 1 << 40 | 2**63 | 2**19 | 6, 3]], np.uint64)
    assert [part.tolist() for part in compute_filter_bits(tags)] == [[5], [2**5 | 2**63 | 2**1]]
