"""The leader's logged decisions, from cluster version 5."""

import contextlib
import random

import msgspec
import pytest

from bodega.ledger import commands
from bodega.migrations.ledger.format_4_outliers import Format4OutlierRule
from bodega.migrations.ledger.format_4_weights import Format4WeightRule
from bodega.protocol.errors import InputError
from bodega.protocol.ledger_messages import Rejection
from bodega.protocol.run.steering import Schedule
from tests.ledger.mean_ledger import Ledger

MEMBERS = range(1, 9)


class LoggingLedger(Ledger):
    def __init__(self, directory):
        super().__init__(directory)
        self.entries = []

    def apply_command(self, command):
        self.entries.append(commands.encode_command(command))
        return super().apply_command(commands.decode_command(self.entries[-1]))

    def encode_state(self):
        return msgspec.msgpack.encode([self.live, self.list_updates()])


@pytest.fixture
def create_ledger(tmp_path_factory):
    with contextlib.ExitStack() as stack:
        yield lambda: stack.enter_context(
            contextlib.closing(LoggingLedger(tmp_path_factory.mktemp("ledger")))
        )


def propose_updates(ledger, acceptances):
    """Decide on all of `acceptances` before the first is applied."""
    first_index = ledger.live.applied_index + 1
    return [
        ledger.decider.decide_update(command, index) for index, command in enumerate(acceptances, first_index)
    ]


def run_workload(ledger, batch_size, changes_leader=False):
    """Member 8 submits outliers."""
    generator = random.Random(0)
    ledger.open_sessions(len(MEMBERS))
    for _ in range(12):
        ledger.start_tasks(generator.sample(MEMBERS, 6))
        acceptances = [
            ledger.create_acceptance(
                member,
                norm=1e9 if member == 8 and ledger.live.update_count else 1.0,
                base_version=max(0, ledger.live.model.version - generator.choice([0, 0, 1, 3])),
                work=generator.choice([0, 1000, 3000, 10**6]),
            )
            for member in MEMBERS
        ]
        for start in range(0, len(acceptances), batch_size):
            if changes_leader:
                ledger.start_leading()
            for command in propose_updates(ledger, acceptances[start : start + batch_size]):
                ledger.apply_command(command)
        ledger.publish_model()
    assert ledger.live.members[8].refused_update_count
    return ledger.encode_state()


def test_replica_reaches_the_leaders_state_without_any_rule(create_ledger, monkeypatch):
    leader, replica = create_ledger(), create_ledger()
    expected_state = run_workload(leader, batch_size=3)
    monkeypatch.delattr(Format4WeightRule, "add_update")
    monkeypatch.delattr(Format4OutlierRule, "find_outlier")
    for entry in leader.entries:
        replica.apply_command(commands.decode_command(entry))
    assert replica.encode_state() == expected_state


@pytest.mark.parametrize(("batch_size", "changes_leader"), [(1, True), (3, True), (8, False)])
def test_decisions_depend_neither_on_elections_nor_on_unapplied_proposals(
    create_ledger, batch_size, changes_leader
):
    assert run_workload(create_ledger(), batch_size, changes_leader) == run_workload(create_ledger(), 1)


def test_decision_counts_each_applied_and_each_unapplied_update_once(ledger):
    first, second, third = map(ledger.create_acceptance, [1, 2, 3])
    proposals = propose_updates(ledger, [first, second, second])
    ledger.apply_command(proposals.pop(0))
    for command in (first, third):
        proposals.append(
            ledger.decider.decide_update(command, ledger.live.applied_index + len(proposals) + 1)
        )
    assert [ledger.apply_command(command).update_number for command in proposals] == [2, 2, 1, 3]
    assert proposals[-1].weight.mean_stale_work == pytest.approx(100 / 16 * 15 / 16 + 200 / 16)


@pytest.mark.parametrize("is_appended", [False, True])
def test_proposal_that_fails_does_not_affect_later_decisions(ledger, is_appended):
    [command] = propose_updates(ledger, [ledger.create_acceptance(1)])
    if is_appended:
        ledger.apply_command(commands.CloseCommand(1, 1))
        assert ledger.apply_command(command).rejection == Rejection.SESSION_EXPIRED
    else:
        ledger.decider.cancel_proposal(ledger.live.applied_index + 1)
    ledger.submit_update(2)
    assert [weight.share for weight in ledger.list_weights()] == [1]


@pytest.mark.parametrize(("base_version", "rebased_version"), [(1, 1), (0, 2)])
def test_rebased_version_must_be_a_later_published_one(ledger, base_version, rebased_version):
    ledger.submit_update(1)
    ledger.publish_model()
    with pytest.raises(InputError, match=f"{rebased_version=}"):
        ledger.submit_update(2, base_version=base_version, rebased_version=rebased_version)


@pytest.mark.parametrize(
    ("sample_rate", "learning_rate", "norm", "is_accepted"),
    [
        pytest.param(1e-6, 1e-3, 1e-3, True, id="warmup"),
        pytest.param(1e-6, 1e-3, 0.04, False, id="outlier after a warmup"),
        pytest.param(1e-3, 1e-3, 1e-3, False, id="constant rate"),
        pytest.param(1e-3, 1.0, 1e-3, False, id="rate above the peak"),
        pytest.param(0.0, 1e-3, 1e-3, False, id="samples without a rate"),
        pytest.param(1e-6, float("nan"), 1e-3, False, id="invalid rate"),
    ],
)
def test_outlier_limit_follows_the_schedule(create_ledger, sample_rate, learning_rate, norm, is_accepted):
    ledger = create_ledger()
    ledger.open_sessions(4)
    ledger.apply_command(commands.ScheduleCommand(Schedule(((0, 1e-6), (1000, 1e-3)))))
    for member in (1, 2, 3, 4):
        assert ledger.submit_update(member, norm=1e-6, task_learning_rate=sample_rate).accepted
    ledger.start_leading()
    assert ledger.submit_update(2, norm=norm, task_learning_rate=learning_rate).accepted == is_accepted
