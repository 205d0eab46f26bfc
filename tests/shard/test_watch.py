import asyncio

import numpy as np
import pytest

from bodega.protocol.errors import InputError, NotLeaderError
from bodega.protocol.shard_messages import WatchClaims
from tests.shard.shard_harness import run_ready_tasks, run_scenario, wait_until


async def create_claim(harness, numbers):
    session = await harness.open_session()
    await harness.claim_tags(session, numbers)
    return session, len(harness.log)


async def start_watch(harness, claim_ids, wake_on_done=False, wait_seconds=30.0):
    async def watch_claims():
        request = WatchClaims(0, np.array(claim_ids, "<u8").tobytes(), wake_on_done, wait_seconds)
        return np.frombuffer((await harness.send_request(request)).claim_ids, "<u8").tolist()

    task = asyncio.create_task(watch_claims())
    await run_ready_tasks()
    return task


def test_done_claim_wakes_only_watchers_that_asked(tmp_path):
    async def scenario(harness):
        session, claim_id = await create_claim(harness, [1, 2])
        other_session, other_claim_id = await create_claim(harness, [3])
        done_watch = await start_watch(harness, [claim_id], wake_on_done=True)
        early_watch = await start_watch(harness, [claim_id, other_claim_id])
        await harness.accept_update(session, (0, 1))
        await run_ready_tasks()
        assert not done_watch.done()
        await harness.accept_update(session, (1, 2))
        assert await done_watch == [claim_id]
        late_watch = await start_watch(harness, [claim_id, other_claim_id])
        assert not early_watch.done()
        assert not late_watch.done()
        await harness.expire_session(other_session)
        assert await early_watch == await late_watch == [claim_id, other_claim_id]
        assert harness.leader.get_metrics()["watcher_count"] == 0

    run_scenario(tmp_path, scenario)


@pytest.mark.parametrize(("changes_leader", "max_remembered_releases"), [(False, 9), (True, 9), (False, 0)])
def test_watch_after_the_expiry_is_answered_at_once(tmp_path, changes_leader, max_remembered_releases):
    async def scenario(harness):
        session, claim_id = await create_claim(harness, [1])
        await harness.expire_session(session)
        if changes_leader:
            await harness.change_leader()
            await harness.wait_until_saved()
        assert (await start_watch(harness, [claim_id])).result() == [claim_id]

    run_scenario(tmp_path, scenario, max_remembered_releases=max_remembered_releases)


def test_watchers_wake_in_stages(tmp_path):
    async def scenario(harness):
        session, claim_id = await create_claim(harness, [1])
        watches = [await start_watch(harness, [claim_id]) for _ in range(10)]
        await harness.expire_session(session)
        await wait_until(watches[0].done)
        await run_ready_tasks()
        assert [watch.done() for watch in watches] == [True] * 3 + [False] * 7
        await harness.change_leader()
        for watch in watches[3:]:
            with pytest.raises(NotLeaderError):
                await watch

    run_scenario(
        tmp_path, scenario, min_wake_count=3, wake_interval_seconds=100.0, max_wake_spread_seconds=1e4
    )


def test_watch_times_out_and_rejects_malformed_ids(tmp_path):
    async def scenario(harness):
        _, claim_id = await create_claim(harness, [1])
        assert await (await start_watch(harness, [claim_id], wait_seconds=0.01)) == []
        with pytest.raises(InputError, match="claim_ids has 3 bytes"):
            await harness.send_request(WatchClaims(0, b"abc", False, 0.0))

    run_scenario(tmp_path, scenario)


def test_first_watcher_of_a_released_claim_passes_the_queue(tmp_path):
    async def scenario(harness):
        hot_session, hot_claim_id = await create_claim(harness, [1])
        other_session, other_claim_id = await create_claim(harness, [2])
        hot_watches = [await start_watch(harness, [hot_claim_id]) for _ in range(200)]
        other_watch = await start_watch(harness, [other_claim_id])
        await harness.expire_session(hot_session)
        await harness.expire_session(other_session)
        assert await other_watch == [other_claim_id]
        assert not hot_watches[-1].done()
        for watch in hot_watches:
            watch.cancel()

    run_scenario(
        tmp_path, scenario, min_wake_count=1, wake_interval_seconds=0.1, max_wake_spread_seconds=100.0
    )
