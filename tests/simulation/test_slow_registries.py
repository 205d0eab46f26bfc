"""A server that is slow, but below the limits of its own checks, loses its leaderships once."""

import asyncio
import contextlib

import msgspec
import pytest

from bodega.protocol.versions import CLUSTER_VERSION_5
from bodega.raft.follower_lag import FollowerTimer, LagVerdict
from bodega.raft.messages import AppendRequest, AppendResponse, Entry, Readiness
from tests.simulation import slow_servers
from tests.simulation.slow_servers import FAULTS, measure_claims

SHAPE = msgspec.structs.replace(slow_servers.SHAPE, node_count=3, shard_count=3)


@pytest.mark.parametrize(("fault", "victim"), [("disk_iops", "ledger"), ("full_link", "shard")])
def test_slow_leader_hands_over_each_group_once(fault, victim):
    result = measure_claims(FAULTS[fault], victim, 8, shape=SHAPE)
    assert (result.led_group_count, result.election_count) == (0, 1 + (victim == "ledger"))
    assert result.list_latencies(0).max() < 3
    assert result.lost_lease_count == 0


def test_fault_that_returns_after_20_seconds_causes_no_further_election(monkeypatch):
    monkeypatch.setattr(slow_servers, "CLAIM_INTERVAL_SECONDS", 0.3)
    result = measure_claims(FAULTS["disk_rate"], "shard", 48, period_seconds=20, shape=SHAPE)
    assert (result.led_group_count, result.election_count) == (0, 1)


async def slow_down_all_disks(cluster, _):
    with contextlib.suppress(asyncio.CancelledError):
        await asyncio.gather(*(FAULTS["disk_rate"](cluster, node) for node in cluster.nodes))


@pytest.mark.parametrize("inject_fault", [slow_down_all_disks, FAULTS["link_loss"]])
def test_leaders_stay_if_no_other_would_be_faster(inject_fault):
    assert measure_claims(inject_fault, "shard", 8, shape=SHAPE).election_count == 0


def test_cluster_version_5_sends_no_notice():
    shape = msgspec.structs.replace(SHAPE, cluster_version=CLUSTER_VERSION_5)
    assert measure_claims(FAULTS["disk_iops"], "shard", 6, shape=shape).election_count == 0


def list_lagging_peers(timer, delays, commit_index=0):
    """Run one interval, in which each peer acknowledges one entry after its delay."""
    for peer, delay_seconds in delays.items():
        timer.record_request(
            "g", peer, AppendRequest(1, 0, 0, False, [Entry(1, b"")], 0, commit_index, 0, None), 0
        )
        timer.record_response("g", peer, AppendResponse(1, 0, 0, Readiness.READY, 0, 1, 1), delay_seconds)
    return [peer for peer, _ in timer.finish_interval()]


def test_only_a_lasting_delay_beyond_the_distance_is_a_lag():
    timer, usual = FollowerTimer(), {"near": 0.002, "far": 0.3}
    assert not any(list_lagging_peers(timer, usual) for _ in range(5))
    slow = usual | {"near": 0.1}
    assert not any(list_lagging_peers(timer, delays) for delays in (slow, slow, usual, slow, slow))
    assert list_lagging_peers(timer, slow) == ["near"]
    assert not list_lagging_peers(timer, slow, commit_index=5)  # It is catching up.
    assert not list_lagging_peers(timer, {"near": 0.1})  # No peer is left to compare it with.


def test_most_leaders_must_agree_and_a_relapse_doubles_the_hold():
    verdict = LagVerdict()
    for now, hold_seconds in ((0, 30), (100, 60)):
        verdict.entry_times = {"a": now, "b": now, "idle": now - 10}
        verdict.record_notice("a", now)
        assert not verdict.is_lagging(now)
        verdict.record_notice("b", now)
        assert verdict.is_lagging(now + hold_seconds - 1)
        assert not verdict.is_lagging(now + hold_seconds)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K928: the trial and the handover wait in the same backlog"
)
def test_leader_with_a_tenth_of_its_cpu_stalls_no_claim_for_three_seconds():
    for seed in range(4):
        assert measure_claims(FAULTS["cpu"], "ledger", 6, seed=seed).list_latencies(0).max() < 3
