"""When the next model version is due."""

import asyncio
import contextlib
from types import SimpleNamespace

from bodega.ledger.live_state import LiveState
from bodega.ledger.version_schedule import VersionSchedule
from bodega.protocol.ledger_messages import CloseSession, GetModelVersion
from bodega.protocol.model.version_cadence import count_updates_per_version
from bodega.protocol.run.manifest import Aggregation
from bodega.simulation.deterministic.cluster import ClusterShape
from tests.simulation.scripting import ScriptedMember
from tests.simulation.test_consensus_scenarios import check_scenario

SHAPE = {"node_count": 1, "lease_seconds": 600.0}


@contextlib.asynccontextmanager
async def open_sessions(cluster, session_count):
    members = await asyncio.gather(*(ScriptedMember(cluster).open_session() for _ in range(session_count)))
    yield members
    for member in members:
        await member.router.call_leader(CloseSession(member.session_id))
        await member.router.close()


async def count_aggregated_updates(cluster, delay_seconds=3.0):
    await asyncio.sleep(delay_seconds)
    return (await cluster.router.call_leader(GetModelVersion())).last_update_number


def test_updates_per_version():
    assert list(map(count_updates_per_version, [0, 9, 10, 32, 33, 4000])) == [1, 1, 2, 2, 3, 250]


def test_version_waits_for_a_sixteenth_of_the_sessions():
    async def submit_updates(cluster):
        async with open_sessions(cluster, 34) as members:
            for index, expected_count in enumerate([0, 0, 3, 3]):
                await members[index].train_texts([f"record {index}"])
                assert await count_aggregated_updates(cluster) == expected_count
            assert (await cluster.router.call_leader(GetModelVersion(4, 0.5))).last_update_number == 4
            await members[4].train_texts(["last record"])
        assert await count_aggregated_updates(cluster) == 5  # The run has ended.

    check_scenario(submit_updates, **SHAPE)


def test_version_does_not_wait_for_very_long_tasks(monkeypatch):
    async def submit_update(cluster):
        async with open_sessions(cluster, 12) as members:
            await members[0].train_texts(["record"])
            assert await count_aggregated_updates(cluster) == 0
            assert await count_aggregated_updates(cluster, 5.0) == 1

    monkeypatch.setattr("bodega.ledger.version_schedule.MAX_VERSION_DELAY_SECONDS", 5.0)
    check_scenario(submit_update, **SHAPE)


def test_store_that_refuses_an_update_makes_a_version_due():
    async def submit_updates(cluster):
        async with open_sessions(cluster, 12) as members:
            await members[0].train_texts(["first record"])
            assert await count_aggregated_updates(cluster) == 0
            await asyncio.wait_for(members[1].train_texts(["second record"]), 10.0)

    settings = ClusterShape().settings
    settings = settings | {"store": settings.get("store", {}) | {"max_pending_update_count": 1}}
    check_scenario(submit_updates, settings=settings, **SHAPE)


def test_lag_of_a_mean_run_counts_from_when_enough_tasks_have_ended(monkeypatch):
    clock = SimpleNamespace(seconds=0.0, time=lambda: clock.seconds)
    monkeypatch.setattr(asyncio, "get_running_loop", lambda: clock)
    schedule = VersionSchedule(live := LiveState([]), Aggregation.MEAN)
    for session_id in range(4000):
        live.weighting.start_task(session_id, "running", session_id, 1)
    for live.update_count, expected_seconds in [(1, 0), (249, 0), (250, 20), (251, 40)]:
        schedule.record_state()
        clock.seconds += 20
        assert (schedule.is_due, schedule.compute_lag_seconds()) == (expected_seconds > 0, expected_seconds)
