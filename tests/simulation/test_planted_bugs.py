"""Each test plants one bug in the production code. The history checker must name the broken promise."""

import asyncio
import os
import re
from unittest import mock

import msgspec
import pytest

from bodega.aggregation.folding import UpdateAccumulator
from bodega.client.pipeline.freed_search import FreedSearch
from bodega.client.pipeline.offset_filter import OffsetFilter
from bodega.client.training.batch import Mark, TaskRecords
from bodega.gateway import freed_pages
from bodega.index.run_set import RunSet
from bodega.ledger.leader.clock import LedgerClock
from bodega.ledger.leader.incarnations import StoreIncarnations
from bodega.ledger.leader.leases import LeaseServer
from bodega.ledger.state import LedgerState, Session
from bodega.ledger.storage.database import LedgerDatabase
from bodega.raft.consensus.recovery import Recovery
from bodega.raft.driver.leadership import TermLeadership
from bodega.shard import storage
from bodega.shard.claim_table import ClaimTable
from bodega.shard.state import ShardState
from bodega.simulation.deterministic import disk
from bodega.simulation.deterministic.disk import FaultyDisk
from bodega.simulation.deterministic.runner import run_scenario
from tests.simulation.scenarios import SCENARIOS


def wrap_method(monkeypatch, owner, name, wrapper):
    original = getattr(owner, name)
    monkeypatch.setattr(owner, name, lambda self, *arguments: wrapper(original, self, *arguments))


def acknowledge_before_fsync(monkeypatch, group="shard-0"):
    def sync_all_but_last_log_write(original, disk, descriptor):
        inode = os.fstat(descriptor).st_ino
        last_writes = disk._unsynced_writes.get(inode, [])[-1:]
        original(disk, descriptor)
        if re.search(rf"/{group}/log/\d", os.readlink(f"/proc/self/fd/{descriptor}")):
            disk._unsynced_writes[inode] = last_writes

    wrap_method(monkeypatch, FaultyDisk, "sync_file", sync_all_but_last_log_write)


def acknowledge_before_ledger_fsync(monkeypatch):
    """The unsynced writes are always lost, since otherwise a seed may leave the checker nothing to find."""
    acknowledge_before_fsync(monkeypatch, "ledger")
    lose_writes, generator = disk._lose_writes, mock.Mock(choice=max, random=lambda: 0.5)
    monkeypatch.setattr(
        disk, "_lose_writes", lambda data, writes, *_: lose_writes(data, writes, generator, False)
    )


def recover_task_without_its_lost_records(monkeypatch):
    def forget_first_record(original, records):
        records.mark_records([0], Mark.DECLINED)
        return original(records)

    wrap_method(monkeypatch, TaskRecords, "remove_claimed_entries", forget_first_record)


def skip_the_fence(monkeypatch):
    def accept_from_anyone(original, state, command):
        state.live.sessions.setdefault(command.session_id, Session(command.member_number, "", 2**60, 0))
        return original(state, command)

    def ignore_late_acceptance(original, state, event, effects):
        if event.session_id in state.sessions:
            original(state, event, effects)

    wrap_method(monkeypatch, LedgerState, "_accept_update", accept_from_anyone)
    wrap_method(monkeypatch, ShardState, "_accept_update", ignore_late_acceptance)


def read_without_confirming_leadership(monkeypatch):
    monkeypatch.setattr(TermLeadership, "confirm_leadership", lambda self: asyncio.sleep(0))


def vote_with_an_old_disk(monkeypatch):
    monkeypatch.setattr(Recovery, "_is_lineage_confirmed", lambda self, membership: bool(self._answers))


def forget_flushed_tags(monkeypatch):
    monkeypatch.setattr(RunSet, "_search_candidates", lambda *arguments: None)


def forget_claims_on_election(monkeypatch):
    monkeypatch.setattr(ClaimTable, "restore_claims", lambda self: asyncio.sleep(0))


def cut_leases_short(monkeypatch):
    def double_time(original, state, tick):
        return original(state, msgspec.structs.replace(tick, elapsed_ms=2 * tick.elapsed_ms))

    wrap_method(monkeypatch, LedgerState, "_apply_tick", double_time)


def restart_leases_on_election(monkeypatch):
    def rewind_time(original, leader, elapsed_ms):
        is_first_tick = not vars(leader).get("has_ticked")
        leader.has_ticked = True
        return original(leader, -leader._live.time_ms if is_first_tick else elapsed_ms)

    wrap_method(monkeypatch, LeaseServer, "_commit_tick", rewind_time)


def ignore_freed_tags(monkeypatch):
    monkeypatch.setattr(FreedSearch, "queue_search", lambda search, shard, fingerprints: None)


def list_only_shared_freed_tags(monkeypatch):
    monkeypatch.setattr(freed_pages, "get_registrant_value", lambda member_number: 0)


def forget_releases_on_restart(monkeypatch):
    monkeypatch.setattr(storage, "_load_expiries", lambda directory: [])


def forget_verdicts(monkeypatch):
    monkeypatch.setattr(LedgerDatabase, "find_update", lambda self, session_id, update_id: None)


def forget_verdicts_of_deleted_blobs(monkeypatch):
    forget_verdicts(monkeypatch)
    trust_old_receipts(monkeypatch)  # Otherwise a new leader refuses the retry without a second verdict.


def trust_old_receipts(monkeypatch):
    monkeypatch.setattr(StoreIncarnations, "has_quorum", lambda self, topology, copies: True)


def aggregate_twice(monkeypatch):
    def add_twice(original, accumulator, updates, weights):
        original(accumulator, [*updates, updates[0]], [*weights, weights[0]])

    wrap_method(monkeypatch, UpdateAccumulator, "add_updates", add_twice)


def drop_won_records(monkeypatch):
    wrap_method(
        monkeypatch, OffsetFilter, "remove_duplicates", lambda original, *arguments: original(*arguments)[1:]
    )


PLANTED_BUGS = [
    (acknowledge_before_fsync, "cut_power_after_each_reply", "P6"),
    (acknowledge_before_ledger_fsync, "cut_power_after_each_verdict", "P1"),
    (recover_task_without_its_lost_records, "resume_holders_with_and_without_a_rival", "P2"),
    (skip_the_fence, "submit_prepared_update_after_takeover", "P2"),
    (read_without_confirming_leadership, "read_from_deposed_leader", "P5"),
    (vote_with_an_old_disk, "restart_old_disk_while_peer_is_down", "P1"),
    (forget_flushed_tags, "join_with_records_that_are_done_and_flushed", "P2"),
    (forget_claims_on_election, "claim_across_failover", "P6"),
    (cut_leases_short, "race_requests_against_expiry", "P5"),
    (restart_leases_on_election, "elect_more_often_than_the_lease", "P4"),
    (ignore_freed_tags, "free_records_that_nobody_has_asked_for", "P4"),
    (list_only_shared_freed_tags, "free_records_that_only_the_holders_member_has_registered", "P4"),
    (forget_releases_on_restart, "restart_every_replica_after_freeing_unasked_records", "P4"),
    (forget_verdicts, "retry_accepted_update", "P1"),
    (forget_verdicts_of_deleted_blobs, "drop_reply_and_change_leader", "P1"),
    (trust_old_receipts, "submit_receipts_of_wiped_stores", "P1"),
    (aggregate_twice, "resume_holder_after_takeover", "P1"),
    (drop_won_records, "stall_leader_in_fsync", "P3"),
]


@pytest.mark.parametrize(("plant_bug", "scenario_name", "promise"), PLANTED_BUGS)
def test_checker_catches_planted_bug(monkeypatch, plant_bug, scenario_name, promise):
    plant_bug(monkeypatch)
    scenario, shape = SCENARIOS[scenario_name]
    result = run_scenario(scenario, 0, shape)
    assert result.report.promises[promise].violation_count, result.failures


def test_race_against_expiry_fails_without_the_deferral(monkeypatch):
    monkeypatch.setattr(LedgerClock, "defer_expiries", lambda self, now: None)
    scenario, shape = SCENARIOS["race_requests_against_expiry_with_a_paused_clock"]
    assert "a lease ended during the deferral" in "".join(run_scenario(scenario, 0, shape).failures)
