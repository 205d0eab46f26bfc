"""Shares, clip factors and members' totals, on the ledger's state machine and database."""

import asyncio
import contextlib
import itertools

import msgspec
import numpy as np
import pytest

from bodega.ledger import commands
from bodega.ledger.database import LedgerDatabase
from bodega.ledger.live_state import Feed, LiveState
from bodega.ledger.state import LedgerState
from bodega.protocol.errors import AccessDeniedError, InputError
from bodega.protocol.ledger_messages import ModelVersion
from bodega.protocol.manifest import Aggregation, RunManifest, TagManifest, TagScheme

MANIFEST = RunManifest(
    "run", 1, TagManifest(TagScheme.SHARED_KEY, b"", "", b"", b""), Aggregation.MEAN, 600.0
)


class Ledger:
    """Member N has session N."""

    def __init__(self, directory):
        self.database = LedgerDatabase(directory)
        self.live = asyncio.run(self.database.load_live_state()) or LiveState([Feed()])
        self.state = LedgerState(MANIFEST, 100, self.live, self.database)
        self.update_ids = {}
        self.counter = itertools.count(self.live.applied_index)

    def apply_command(self, command):
        return self.state.apply_command(self.live.applied_index + 1, command)

    def open_sessions(self, count):
        self.apply_command(commands.TimelineCommand(1))
        self.advance_time(0, [commands.Opening(number, "") for number in range(1, count + 1)])
        self.publish_model()

    def advance_time(self, seconds, lease_requests=()):
        unix_time = 1_000_000 + self.live.time_ms // 1000 + seconds
        self.apply_command(commands.TickCommand(seconds * 1000, list(lease_requests), {}, unix_time))

    def start_tasks(self, members, record_count=100):
        for member in members:
            self.update_ids[member] = str(next(self.counter))
            self.apply_command(commands.TaskCommand(member, member, self.update_ids[member], record_count))

    def submit_update(self, member, record_count=100, norm=1.0, buffer_norm=0.0, base_version=0):
        number = next(self.counter)
        update_id = self.update_ids.pop(member, str(number))
        ranges = {0: np.array([number, number + 1], "<u4").tobytes()}
        return self.apply_command(
            commands.AcceptCommand(
                member, member, update_id, base_version, record_count, b"", ranges, norm, buffer_norm
            )
        )

    def publish_model(self, update_count=None):
        version = self.live.model.version + 1 if self.live.model else 0
        model = ModelVersion(version, bytes(32), update_count or self.live.final_update_count)
        return self.apply_command(commands.PublishCommand(model))

    def list_weights(self):
        numbers = range(1, self.live.final_update_count + 1)
        return [update.weight for update in self.state.updates.read_updates(numbers)]


@pytest.fixture
def ledger(tmp_path):
    ledger = Ledger(tmp_path)
    with contextlib.closing(ledger.database):
        ledger.open_sessions(50)
        yield ledger


@pytest.mark.parametrize("order", list(itertools.permutations([1, 2, 3])))
@pytest.mark.parametrize("publishes_each", [False, True])
def test_shares_follow_the_records_in_any_order_and_timing(ledger, order, publishes_each):
    for member in order:
        ledger.start_tasks([member], 100 * member)
    for member in order:
        assert ledger.submit_update(member, 100 * member).share == pytest.approx(member / 6)
        if publishes_each:
            ledger.advance_time(11)
            ledger.publish_model()
    assert [weight.ends_round for weight in ledger.list_weights()] == [False, False, True]


@pytest.mark.parametrize(("idle_count", "large_norm"), [(47, 1e4), (0, 1e9)])
def test_one_trainer_gets_full_steps(ledger, idle_count, large_norm):
    for member in range(4 + idle_count, 51):
        ledger.apply_command(commands.CloseCommand(member, member))
    ledger.start_tasks([2, 3])
    ledger.apply_command(commands.TaskCommand(2, 2, ledger.update_ids[2], 0))
    ledger.apply_command(commands.CloseCommand(3, 3))
    if not idle_count:
        ledger.apply_command(commands.CloseCommand(2, 2))
    for version, norm in enumerate([1.0, large_norm, 1e-9]):
        ledger.start_tasks([1], 4096)
        verdict = ledger.submit_update(1, 7 + version, norm, 1e9, base_version=version)
        assert (verdict.share, verdict.is_deferred) == (1, False)
        ledger.publish_model()
    assert not any(weight.is_clipped for weight in ledger.list_weights())


def test_share_rises_three_tasks_after_the_others_have_finished(ledger):
    ledger.start_tasks([1, 2, 3, 4])
    for member in (1, 2, 3, 4):
        ledger.submit_update(member)
    shares = []
    for _ in range(5):
        ledger.publish_model()
        ledger.start_tasks([4])
        shares.append(ledger.submit_update(4, base_version=ledger.live.model.version).share)
    assert shares == [0.25, 0.25, 0.25, 1, 1]
    ledger.apply_command(commands.CloseCommand(4, 4))
    assert list(ledger.live.weighting.concurrent_counts) == [1, 2, 3]


def test_only_the_first_round_looks_ahead_and_only_as_far_as_tasks_run(ledger):
    ledger.start_tasks([1, 2, 3, 4, 5])
    for member in (1, 2):
        ledger.submit_update(member)
    ledger.apply_command(commands.CloseCommand(5, 5))
    for member in (3, 4):
        ledger.submit_update(member)
    ledger.start_tasks([1, 2, 3])
    for member in (1, 2):
        ledger.submit_update(member)
    factors = [weight.lookahead_factor for weight in ledger.list_weights()]
    assert factors[1:] == pytest.approx([0.6 / 0.4, 0.2 / 0.6, 0, 0, 0])


def test_tasks_that_stop_early_count_with_what_they_train(ledger):
    ledger.start_tasks([1, 2, 3, 4], 4096)
    assert [ledger.submit_update(member, 10).share for member in (1, 2, 3, 4)] == [0.25] * 4


def test_one_oversized_report_does_not_silence_the_others(ledger):
    ledger.start_tasks([1], 500_000)
    ledger.start_tasks([2])
    assert ledger.submit_update(2).share == 0.2


def test_stale_update_of_an_unreported_task_counts_the_records_since_its_base(ledger):
    for version in range(39):
        ledger.submit_update(1, base_version=version)
        ledger.publish_model()
    ledger.submit_update(2, base_version=0)
    ledger.submit_update(2, base_version=38)  # Late by a round, with two updates in between.
    ledger.publish_model()
    ledger.submit_update(2, base_version=10**9)
    shares = [weight.share for weight in ledger.list_weights()[-3:]]
    assert (shares[0], shares[1] < 0.2, shares[2]) == (0.025, True, 1)


def test_late_reports_change_nothing(ledger):
    ledger.start_tasks([1])
    first_id = ledger.update_ids[1]
    ledger.submit_update(1)
    ledger.apply_command(commands.TaskCommand(1, 1, first_id, 100))
    assert ledger.live.weighting.tasks == {}
    ledger.start_tasks([1])
    ledger.apply_command(commands.TaskCommand(1, 1, first_id, 0))
    assert isinstance(
        ledger.apply_command(commands.TaskCommand(1, 2, ledger.update_ids[1], 0)), AccessDeniedError
    )
    assert list(ledger.live.weighting.tasks) == [1]


@pytest.mark.parametrize("outlier", [1, 2, 3, 4])
@pytest.mark.parametrize("field", ["norm", "buffer_norm"])
def test_huge_update_is_clipped_in_any_position(ledger, outlier, field):
    ledger.start_tasks([1, 2, 3, 4])
    for member in (1, 2, 3, 4):
        ledger.submit_update(member, **{field: 1e30 if member == outlier else 1.0})
        ledger.advance_time(60 if outlier == 1 else 1)
    factors = [weight.clip_factor * weight.buffer_clip_factor for weight in ledger.list_weights()]
    assert 0 < factors.pop(outlier - 1) * 1e30 < 1
    assert factors == [1, 1, 1]
    clipped_members = [
        number for number, totals in ledger.live.members.items() if totals.clipped_update_count
    ]
    assert clipped_members == [outlier]


@pytest.mark.parametrize("field", ["norm", "buffer_norm"])
@pytest.mark.parametrize("outlier_count", [1, 16])
def test_harmful_first_updates_are_clipped_however_early(ledger, field, outlier_count):
    ledger.start_tasks([2, 3])
    for _ in range(outlier_count):
        ledger.submit_update(1, **{field: 100.0})
        ledger.advance_time(30)
    for member in (2, 3):
        ledger.submit_update(member, **{field: 0.1})
    assert [weight.is_clipped for weight in ledger.list_weights()] == [True] * outlier_count + [False] * 2


def test_huge_first_update_waits_for_members_that_have_not_started_a_task(ledger):
    ledger.submit_update(1, norm=1e30)
    ledger.advance_time(300)
    ledger.submit_update(2)
    assert [weight.is_clipped for weight in ledger.list_weights()] == [True, False]


@pytest.mark.parametrize("order", [(1, 2, 3), (2, 1, 3)])
def test_zero_delta_does_not_end_the_deferral_of_a_harmful_update(ledger, order):
    ledger.start_tasks(order)
    for member in order:
        ledger.submit_update(member, norm={1: 100.0, 2: 0.0, 3: 0.1}[member])
        ledger.advance_time(30)
    assert [weight.is_clipped for weight in ledger.list_weights()] == [member == 1 for member in order]


@pytest.mark.parametrize("norm", [1.0, 1e30])
def test_deferral_ends_when_the_other_sessions_expire(ledger, norm):
    ledger.start_tasks([2])
    assert ledger.submit_update(1, norm=norm).is_deferred
    ledger.advance_time(500, [commands.Renewal(1, 1, 1)])
    ledger.advance_time(200)
    assert [weight.clip_factor for weight in ledger.list_weights()] == [1]


def test_tiny_first_update_does_not_clip_the_others(ledger):
    ledger.start_tasks([1, 2, 3])
    for member, norm in ((1, 1e-9), (2, 1.0), (3, 1.0)):
        ledger.submit_update(member, norm=norm)
    assert [weight.clip_factor for weight in ledger.list_weights()] == [1, 1, 1]


def test_slow_member_delays_only_the_first_and_the_unusual_updates_of_a_fast_one(ledger):
    ledger.start_tasks([2])
    for norm, is_deferred in [(1.0, True)] * 16 + [(1.0, False), (2.0, False), (1.0, False), (100.0, True)]:
        assert ledger.submit_update(1, norm=norm).is_deferred == is_deferred
        ledger.advance_time(10)


def test_slow_members_get_a_part_of_the_weight_like_their_part_of_the_records(ledger):
    """Half of the members need three times as long for a task."""
    versions = dict.fromkeys(range(1, 17), 0)
    ledger.start_tasks(versions)
    for step in range(60):
        for member in versions:
            if member % 2 or (step + member) % 3 == 0:
                ledger.submit_update(member, base_version=versions[member])
                ledger.publish_model()
                versions[member] = ledger.live.model.version
                ledger.start_tasks([member])
    updates = ledger.state.updates.read_updates(range(1, ledger.live.update_count + 1))
    slow_share = sum(update.weight.share for update in updates if update.member_number % 2 == 0)
    assert 0.12 < slow_share / sum(update.weight.share for update in updates) <= 0.25


def test_members_that_have_left_stop_setting_the_median(ledger):
    for version in range(12):
        ledger.submit_update(min(version + 1, 2), norm=1.0 if version else 1e-3, base_version=version)
        ledger.publish_model()
    assert [weight.is_clipped for weight in ledger.list_weights()] == [False] + [True] * 8 + [False] * 3


def test_deferred_update_survives_a_restart_and_is_published_only_once_final(ledger, tmp_path):
    ledger.start_tasks([1, 2])
    update_id = ledger.update_ids[1]
    verdict = ledger.submit_update(1)
    assert verdict.is_deferred
    assert isinstance(ledger.publish_model(1), InputError)
    asyncio.run(ledger.database.save_state(ledger.live))
    restarted = Ledger(tmp_path)
    with contextlib.closing(restarted.database):
        assert restarted.live == ledger.live
        assert restarted.state.find_verdict(1, 1, update_id) == verdict
        assert len(restarted.state.updates.read_updates(range(1, 2))) == 1
        restarted.submit_update(2)
        assert restarted.publish_model(1).last_update_number == 1
        assert restarted.state.find_verdict(1, 1, update_id) == msgspec.structs.replace(
            verdict, is_deferred=False
        )


def test_totals_name_whose_lease_was_lost(ledger):
    ledger.submit_update(1, 30)
    ledger.submit_update(1, 12)
    ledger.advance_time(100, [commands.Renewal(1, 1, 1), commands.Renewal(2, 2, 1)])
    ledger.apply_command(commands.CloseCommand(3, 3))
    ledger.advance_time(550, [commands.Renewal(2, 2, 2)])
    ledger.advance_time(100)
    totals = ledger.state.get_member_totals()
    assert [msgspec.structs.astuple(totals[member]) for member in (1, 2, 3, 4)] == [
        (42, 2, 0, 0, 1, 1_000_100),
        (0, 0, 0, 0, 0, 1_000_650),
        (0, 0, 0, 0, 0, 1_000_100),
        (0, 0, 0, 0, 1, 1_000_000),
    ]
    last_loss = ledger.live.lost_leases[-1]
    assert (last_loss.member_number, last_loss.time) == (1, 1_000_750)


@pytest.mark.parametrize("saved_entry_count", [0, 2, 3, 4])
def test_replicas_agree_wherever_format_1_saved_its_state(tmp_path, saved_entry_count):
    """Format 1 saved no totals, and gave no weights."""
    ranges = [{0: np.array([start, start + 1], "<u4").tobytes()} for start in (0, 1)]
    old_entries = [
        b"\x01" + msgspec.msgpack.encode(fields)
        for fields in (
            [0, 0, [[0, 1, "a"]], {}],
            [2, 1, 1, "u", 0, 5, b"", ranges[0]],
            [2, 1, 1, "v", 0, 7, b"", ranges[1]],
            [0, 10**6, [], {}],
        )
    ]
    old = Ledger(tmp_path)
    with contextlib.closing(old.database):
        for entry in old_entries[:saved_entry_count]:
            old.apply_command(commands.decode_command(entry))
        asyncio.run(old.database.save_state(msgspec.structs.replace(old.live, members={}, lost_leases=[])))
    new = Ledger(tmp_path)
    with contextlib.closing(new.database):
        for entry in old_entries[saved_entry_count:]:
            new.apply_command(commands.decode_command(entry))
        assert msgspec.structs.astuple(new.live.members[1]) == (12, 2, 0, 0, 0, 0)
        assert (new.list_weights(), new.live.lost_leases) == ([None, None], [])
