"""Fixed scenarios for P8, and defects that the checker and the audit must find in them."""

import asyncio

import pytest
from msgspec.structs import replace

from bodega.client.pipeline.backlog import Backlog
from bodega.cluster.handover import inheritance
from bodega.protocol.records.exclusion_messages import LiftExclusions
from bodega.protocol.records.exclusions import ExclusionPolicy
from bodega.shard.exclusions import ShardExclusions
from bodega.shard.leader import ShardLeader
from bodega.simulation.deterministic.cluster import ClusterShape
from bodega.simulation.deterministic.exclusions import lift_exclusions, start_excluder
from bodega.simulation.deterministic.processes import ClientProfile
from bodega.simulation.deterministic.restores import run_restore_seed
from bodega.simulation.deterministic.runner import run_scenario

TEXTS = [f"record {index}" for index in range(120)]


def start_client(cluster, texts, **options):
    (client := cluster.add_client(ClientProfile(texts, **options))).start()
    return client


async def exclude_texts(cluster, texts):
    excluder = await start_excluder(cluster, texts)
    await cluster.wait_until(lambda: excluder.has_settled)
    return excluder


async def exclude_records_of_a_live_and_a_dead_holder(cluster):
    cluster.clear_faults()
    start_client(cluster, TEXTS[:10], delay_seconds_per_record=1.0)
    dead_holder = start_client(cluster, TEXTS[10:20], delay_seconds_per_record=1.0)
    await cluster.wait_until(lambda: len(cluster.recording.trained_texts) == 2)
    start_client(cluster, TEXTS[:20])
    await asyncio.sleep(1.0)
    dead_holder.kill()
    report = (await exclude_texts(cluster, TEXTS[:30])).report
    assert (report.already_trained_indexes, report.excluded_record_count) == (list(range(10)), 20)


async def exclude_records_of_a_dead_holder(cluster):
    cluster.clear_faults()
    holder = start_client(cluster, TEXTS[:10], delay_seconds_per_record=1.0)
    await cluster.wait_until(lambda: cluster.recording.trained_texts)
    waiter = start_client(cluster, TEXTS[:10])
    await asyncio.sleep(1.0)
    holder.kill()
    waiter.set_paused(True)  # It attempts the takeover after the report.
    await exclude_texts(cluster, TEXTS[:10])


async def cut_power_after_checkpoints(cluster):
    cluster.clear_faults()
    await exclude_texts(cluster, TEXTS[:20])
    client = start_client(cluster, TEXTS[20:])
    await cluster.wait_until(lambda: client.has_settled)
    for server in cluster.servers.values():
        server.kill(loses_power=True)
    start_client(cluster, TEXTS)


async def lift_one_of_two_overlapping_lists(cluster):
    cluster.clear_faults()
    excluder = await exclude_texts(cluster, TEXTS[:40])
    await exclude_texts(cluster, TEXTS[20:60])
    start_client(cluster, TEXTS, delay_seconds_per_record=0.2)
    await cluster.wait_until(lambda: cluster.recording.trained_texts)
    await lift_exclusions(cluster, excluder)


async def wait_for_the_previous_runs_exclusions(cluster):
    policy = ExclusionPolicy(member_number=99, quota=10, awaited_record_count=10)
    for server in cluster.servers.values():
        server.config = replace(server.config, exclusion_policies=(policy,))
    cluster.clear_faults()
    start_client(cluster, TEXTS[:10])
    await asyncio.sleep(10.0)
    cluster.find_leader("ledger").kill()
    await asyncio.sleep(10.0)
    assert not cluster.recording.trained_texts
    await cluster.router.call_leader(LiftExclusions(policy.member_number, 0))


@pytest.mark.parametrize(
    "scenario",
    [
        exclude_records_of_a_live_and_a_dead_holder,
        exclude_records_of_a_dead_holder,
        cut_power_after_checkpoints,
        lift_one_of_two_overlapping_lists,
        wait_for_the_previous_runs_exclusions,
    ],
)
def test_scenario_keeps_every_promise(scenario):
    assert run_scenario(scenario, 0, ClusterShape()).failures == []


def build_first_members_union(exclusions):
    return next(iter(exclusions.members.values()))


@pytest.mark.parametrize(
    ("defect", "scenario", "expected_finding"),
    [
        ((ShardExclusions, "copy_members", lambda _: []), cut_power_after_checkpoints, "policy None"),
        (
            (ShardExclusions, "_build_union", build_first_members_union),
            lift_one_of_two_overlapping_lists,
            "claimed or trained",
        ),
        (
            (ShardLeader, "_block_excluded_tags", lambda *_: None),
            exclude_records_of_a_dead_holder,
            "claimed or trained",
        ),
    ],
)
def test_checker_and_audit_find_a_broken_shard(monkeypatch, defect, scenario, expected_finding):
    monkeypatch.setattr(*defect)
    result = run_scenario(scenario, 0, ClusterShape())
    assert result.report.promises["P8"].violation_count, result.failures
    assert any(expected_finding in failure for failure in result.failures)


def test_checker_finds_a_client_that_ignores_a_lift(monkeypatch):
    monkeypatch.setattr(
        Backlog, "requeue_excluded_entries", lambda backlog, _: backlog.exclusion_positions.clear()
    )
    result = run_scenario(lift_one_of_two_overlapping_lists, 0, ClusterShape())
    assert result.failures == ["P3: 20 records were not trained"]


def test_checker_finds_a_restore_that_drops_exclusions(monkeypatch):
    monkeypatch.setattr(inheritance, "merge_exclusions", lambda _: [])
    assert run_restore_seed(1).report.promises["P8"].violation_count
