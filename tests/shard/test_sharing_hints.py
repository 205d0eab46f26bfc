"""The first registrant of a tag is told of the second."""

import asyncio

import numpy as np

from bodega.protocol.records.tags import SHARING_HINT_DTYPE, compute_fingerprints, decode_tags
from bodega.protocol.shard_messages import Sharing
from tests.shard.shard_harness import create_tags, run_scenario, wait_until


def test_racing_registrations_leave_one_hint_per_shared_tag(tmp_path):
    async def scenario(harness):
        await harness.register_tags(1, [1, 2])
        harness.leadership.is_paused = True
        registrations = []
        for member_number, numbers in [(2, [2, 3, 4]), (3, [2, 4, 5]), (4, [4])]:
            registrations.append(asyncio.create_task(harness.register_tags(member_number, numbers)))
            await wait_until(lambda: len(harness.leadership.pending) == len(registrations))
        harness.leadership.resume_commits()
        unique, shared = Sharing.UNIQUE, Sharing.SHARED
        assert await asyncio.gather(*registrations) == [
            [shared, unique, unique],
            [shared, shared, unique],
            [shared],
        ]
        data, position = harness.leader.read_sharing_hints(0)
        fingerprints = compute_fingerprints(decode_tags(create_tags([2, 4]))).tolist()
        hints = sorted(np.frombuffer(data, SHARING_HINT_DTYPE).tolist())
        assert hints == [(1, 0, fingerprints[0]), (2, 0, fingerprints[1])]
        assert harness.leader.read_sharing_hints(position) == (b"", position)
        assert harness.leader.get_metrics()["registered_tag_count"] == 5

    run_scenario(tmp_path, scenario)


def test_duplicates_in_one_request_count_as_one_registered_tag(tmp_path):
    async def scenario(harness):
        await harness.register_tags(1, [1, 1, 1, 2])
        await harness.register_tags(2, [2, 2, 3, 3])
        assert harness.leader.get_metrics()["registered_tag_count"] == 3

    run_scenario(tmp_path, scenario)
