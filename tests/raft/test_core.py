"""The sans-I/O core in virtual time: random fault schedules, planted bugs and fixed races."""

from collections import Counter

import pytest

from bodega.protocol.errors import InvariantError
from bodega.raft.consensus.fence import RestartFence
from bodega.raft.consensus.leader import Leader
from bodega.raft.consensus.recovery import Recovery
from bodega.raft.messages import AppendRequest, AppendResponse, VoteResponse
from bodega.raft.settings import RaftSettings
from tests.raft.fork_simulator import ForkSimulation
from tests.raft.simulator import DiskImage, Simulation

RARE_EVENTS = [
    "earlier_machine",
    "empty_disk",
    "fetched_entries",
    "loaded_entries",
    "lost_write",
    "membership_change",
    "old_disk",
    "proven_restart",
    "read",
    "snapshot",
    "stale_acknowledgement",
    "truncation",
]


def start_group(seed=0, voter_count=3, round_trip_seconds=0.002):
    simulation = Simulation(seed, voter_count, spare_count=0, settings=RaftSettings())
    simulation.delay_seconds = round_trip_seconds / 2
    simulation.run_until(simulation.has_converged)
    simulation.run_workload(1, fault_probability=0)
    simulation.run_until(simulation.has_converged)
    return simulation


def wait_for_commit(simulation):
    """Return the virtual seconds until another entry is committed."""
    committed_count = len(simulation.committed)
    return simulation.run_until(lambda: len(simulation.committed) > committed_count)


def block_links(simulation, first_side, second_side):
    simulation.blocked_links |= {link for a in first_side for b in second_side for link in [(a, b), (b, a)]}


def restart_with_empty_disk(simulation, name):
    simulation.lose_disk(simulation.nodes[name], DiskImage())
    simulation.start_node(simulation.nodes[name])


def test_random_fault_schedules_are_safe_and_converge():
    counts = Counter()
    for seed in range(60):
        print(f"{seed=}")
        simulation = Simulation(seed)
        simulation.run_random_scenario()
        counts += simulation.counts
    assert [event for event in RARE_EVENTS if not counts[event]] == []
    assert not counts["superseded_log"]


def test_old_images_of_an_earlier_membership_never_replace_the_later_history():
    counts = Counter()
    for seed in range(30):
        print(f"{seed=}")
        simulation = ForkSimulation(seed)
        simulation.run_random_scenario()
        counts += simulation.counts
    assert counts["superseded_log"]


def confirm_reads_locally(leader):
    leader.confirmed_read_sequence = leader.read_sequence + 1
    return leader.confirmed_read_sequence


@pytest.mark.parametrize(
    ("owner", "name", "replacement"),
    [
        (Recovery, "_is_lineage_confirmed", lambda self, membership: bool(membership.voters)),
        (Recovery, "_get_target", lambda self: (0, 0)),
        (Leader, "request_read", confirm_reads_locally),
    ],
    ids=["skip_poll", "skip_catch_up", "skip_read_confirmation"],
)
def test_simulator_finds_planted_bug(monkeypatch, owner, name, replacement):
    monkeypatch.setattr(owner, name, replacement)

    def run_seeds():
        for seed in range(500):
            Simulation(seed, voter_count=3).run_random_scenario()

    with pytest.raises(
        (AssertionError, InvariantError), match=r"committed|two leaders|stale read|another entry"
    ):
        run_seeds()


def run_forgotten_acknowledgement_race():
    """b acknowledges, loses its disk and recovers from c, d and e, before c gets the entry."""
    simulation = start_group(voter_count=5)
    block_links(simulation, "a", "cde")
    simulation.propose_command(simulation.get_leader(), is_read_only=False)
    simulation.run_for(0.02)
    block_links(simulation, "a", "b")
    restart_with_empty_disk(simulation, "b")
    simulation.run_until(lambda: simulation.nodes["b"].core.recovery is None)
    simulation.blocked_links -= {("a", "c"), ("c", "a")}
    block_links(simulation, "c", "bde")
    simulation.run_for(5)
    assert simulation.get_leader().name in "bde"


def run_forgotten_vote_race():
    """b votes for a, loses its disk and recovers from c, d and e, before c votes for a."""
    simulation = start_group(voter_count=5)
    simulation.get_leader().become_follower()
    term = simulation.nodes["a"].core.term
    simulation.intercept_message = lambda sender, receiver, message: (
        (sender == "a" and receiver != "b" and getattr(message, "term", 0) > term)
        or (sender != "a" and hasattr(message, "is_pre_vote") and not isinstance(message, VoteResponse))
    )
    simulation.run_until(lambda: simulation.nodes["b"].core.term > term)
    simulation.run_for(0.02)
    block_links(simulation, "a", "bde")
    restart_with_empty_disk(simulation, "b")
    simulation.run_until(lambda: simulation.nodes["b"].core.recovery is None)
    block_links(simulation, "c", "bde")
    simulation.intercept_message = lambda *_: False
    simulation.run_for(5)
    assert simulation.get_leader().name in "bde"


@pytest.mark.parametrize("run_race", [run_forgotten_acknowledgement_race, run_forgotten_vote_race])
def test_fence_discards_responses_from_before_a_restart(monkeypatch, run_race):
    run_race()
    monkeypatch.setattr(RestartFence, "observe_token", lambda *_: False)
    with pytest.raises(AssertionError, match=r"lacks committed|two leaders"):
        run_race()


def test_acknowledgement_in_flight_during_a_restart_is_not_counted():
    simulation = start_group()
    leader, held_messages = simulation.get_leader(), []
    block_links(simulation, "a", "c")
    simulation.intercept_message = lambda *m: isinstance(m[2], AppendResponse) and not held_messages.append(m)
    simulation.propose_command(leader, is_read_only=False)
    simulation.run_for(0.02)
    simulation.intercept_message = lambda *m: isinstance(m[2], AppendRequest)
    restart_with_empty_disk(simulation, "b")
    simulation.run_for(0.003)
    assert held_messages[-1][2].match_index == leader.log.last_index
    simulation.deliver_message(*held_messages[-1])
    assert leader.commit_index < leader.log.last_index


@pytest.mark.parametrize("round_trip_seconds", [0.002, 0.08])
@pytest.mark.parametrize("voter_count", [3, 5])
def test_failover_takes_one_election_and_under_two_virtual_seconds(voter_count, round_trip_seconds):
    for seed in range(20):
        simulation = start_group(seed, voter_count, round_trip_seconds)
        assert list(simulation.leaders) == [2]
        simulation.crash_node(simulation.nodes["a"])
        assert wait_for_commit(simulation) < 2
        assert simulation.get_leader().term == 3


@pytest.mark.parametrize("fault", ["pause", "isolate", "cut_from_leader", "restart"])
def test_returning_follower_does_not_disrupt_the_leader(fault):
    simulation = start_group(round_trip_seconds=0.08)
    if fault == "pause":
        simulation.nodes["b"].resume_time = simulation.time + 5
    elif fault == "restart":
        restart_with_empty_disk(simulation, "b")
    else:
        block_links(simulation, "b", "ac" if fault == "isolate" else "a")
    simulation.run_for(5)
    simulation.blocked_links = set()
    simulation.run_workload(5, fault_probability=0)
    simulation.run_until(simulation.has_converged)
    assert {core.term for core in simulation.get_cores()} == {2}


def test_leader_that_cannot_receive_is_replaced():
    simulation = start_group()
    simulation.blocked_links = {("b", "a"), ("c", "a")}
    assert wait_for_commit(simulation) < 3
    assert simulation.nodes["a"].core.leader is None


def test_log_is_copied_from_disk_over_a_link_slower_than_the_tick():
    simulation = Simulation(0, voter_count=3, spare_count=0)
    simulation.run_until(simulation.has_converged)
    for _ in range(50):
        simulation.propose_command(simulation.get_leader(), is_read_only=False)
        simulation.run_for(0.01)
    simulation.delay_seconds = 0.15
    simulation.get_leader().become_follower()
    simulation.crash_node(simulation.nodes["c"])
    restart_with_empty_disk(simulation, "b")
    simulation.nodes["b"].core.recovery.ignored_peers = ("c",)
    simulation.run_until(lambda: simulation.nodes["b"].core.recovery is None)
    assert simulation.nodes["b"].core.log.last_index > 50


@pytest.mark.parametrize("restarted_name", "ab")
@pytest.mark.parametrize("tick_count", range(6))
def test_restart_during_the_replacement_of_a_dead_voter_needs_no_override(tick_count, restarted_name):
    simulation = Simulation(0, voter_count=3, spare_count=1)
    simulation.run_until(simulation.has_converged)
    simulation.crash_node(simulation.nodes["c"])
    simulation.run_for(2)
    simulation.set_desired_voters("abd")
    simulation.run_until(lambda: set(simulation.nodes["b"].core.log.membership.voters) != set("abc"))
    simulation.run_for(0.05 * tick_count)
    simulation.crash_node(simulation.nodes[restarted_name])
    simulation.start_node(simulation.nodes[restarted_name])
    simulation.run_until(simulation.has_converged)
    assert set(simulation.get_leader().log.membership.voters) == set("abd")


@pytest.mark.parametrize(("lost_type", "max_seconds"), [(AppendResponse, 0.5), (AppendRequest, 3)])
def test_degraded_leader_is_replaced_without_an_acknowledgement_of_its_last_entry(lost_type, max_seconds):
    simulation = start_group()
    leader = simulation.get_leader()
    simulation.intercept_message = lambda sender, receiver, message: (
        isinstance(message, lost_type) and leader.name in (sender, receiver)
    )
    simulation.propose_command(leader, is_read_only=False)
    leader.is_degraded = True
    simulation.run_until(lambda: simulation.get_leader() not in (None, leader), max_seconds)


def test_sole_voter_that_is_degraded_still_adds_voters():
    simulation = Simulation(0, voter_count=1, settings=RaftSettings())
    simulation.run_until(simulation.has_converged)
    simulation.get_leader().is_degraded = True
    simulation.set_desired_voters("bc")
    simulation.run_until(simulation.has_converged)
    assert simulation.get_leader().name == "b"
