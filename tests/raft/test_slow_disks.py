"""Elections, handovers and log retention on disks that are slow or nearly full."""

import errno
import random

import pytest

from bodega.raft.messages import VoteResponse
from tests.raft.host_cluster import GROUP, HostCluster
from tests.raft.scripted_group import create_append, start_led_group
from tests.raft.test_host import list_segments, run_async
from tests.waiting import wait_until


def run_with_slow_disks(group, tick_ranges, round_count, seed=0):
    """Run the replicas in `tick_ranges`, whose values bound each write's duration. Leaders keep proposing."""
    generator, remaining_ticks = random.Random(seed), {}
    group.stalled_disks.update(tick_ranges)
    for _ in range(round_count):
        group.run_rounds(list(tick_ranges), 1)
        for name, tick_range in tick_ranges.items():
            if group[name].leader is not None and group[name].leader.transfer_target is None:
                group.propose_command(name)
            if name in group.writes:
                remaining_ticks[name] = remaining_ticks.get(name, generator.randint(*tick_range)) - 1
                if remaining_ticks[name] < 0:
                    del remaining_ticks[name]
                    group.disks[name] = group.disks[name].apply_batch(group.writes.pop(name))
                    group[name].complete_write()
                    group.flush_core(name)


@pytest.mark.parametrize(
    ("voters", "write_ticks"),
    [
        ("abc", (0, 15)),
        ("abc", (100, 0)),
        ("abc", (30, 30)),
        ("abcde", (0, 0, 20)),
        ("abcde", (50, 0, 0)),
        ("abcde", (0, 20, 50)),
        ("abcde", (20, 20, 20)),
    ],
)
def test_majority_with_slow_writes_elects_a_leader_and_commits(voters, write_ticks):
    group = start_led_group(voters)
    tick_ranges = {name: (ticks, ticks) for name, ticks in zip(voters[1:], write_ticks, strict=False)}
    run_with_slow_disks(group, tick_ranges, 30 + 5 * max(write_ticks))
    assert [group[name].commit_index > 2 for name in tick_ranges if group[name].leader] == [True]


@pytest.mark.parametrize("event", [None, "other_leader", "restarted_voter", "closed_state_machine"])
def test_vote_after_the_timeout_counts_unless_the_election_is_obsolete(event):
    group = start_led_group()
    group["b"].fence.observe_token("c", group["c"].fence.token)
    group.start_campaign("b")
    vote = VoteResponse(3, False, group["b"].fence.epoch, group["c"].fence.token, True)
    group.run_ticks("b", 20)
    assert group["b"].campaign.is_pre_vote
    group.take_messages()
    if event == "other_leader":
        group.deliver_message("a", "b", create_append(3, (2, 2)))
    elif event == "restarted_voter":
        group.start_replica("c")
        group.exchange_messages("bc", lambda message: not isinstance(message, VoteResponse))
    elif event == "closed_state_machine":
        group["b"].is_state_machine_open = False
        group.run_ticks("b", 20)
    group.deliver_message("c", "b", vote)
    assert (group["b"].leader is not None) == (event is None)


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize("tick_range", [(1, 14), (10, 40)])
def test_equally_slow_disks_move_no_leadership(tick_range, seed):
    group = start_led_group()
    run_with_slow_disks(group, dict.fromkeys("abc", tick_range), 600, seed)
    assert (group["a"].term, group["a"].leader_name) == (2, "a")


@pytest.mark.parametrize(("write_ticks", "max_handover_ticks"), [(0, 25), (5, 70)])
def test_leader_whose_write_hangs_hands_over(write_ticks, max_handover_ticks):
    group = start_led_group()
    tick_ranges = dict.fromkeys("abc", (write_ticks, write_ticks))
    run_with_slow_disks(group, tick_ranges, 50)
    run_with_slow_disks(group, tick_ranges | {"a": (1000, 1000)}, max_handover_ticks)
    assert group["b"].leader or group["c"].leader


def test_leader_hands_over_while_its_write_of_a_committed_membership_hangs():
    group = start_led_group("abcd")
    group.stalled_disks.add("a")
    group.propose_command("a")
    group["a"].desired_voters = tuple("abc")
    group.run_rounds("abc", 2)
    group["a"].complete_write()
    group.flush_core("a")
    assert group["a"].log.committed_membership_index > group["a"].log.durable_index
    group.run_rounds("abc", 70)
    assert group["b"].leader or group["c"].leader


@run_async
async def test_replica_frees_the_log_of_a_lagging_follower_when_its_own_disk_fills(tmp_path):
    async with HostCluster(tmp_path, checkpoint_bytes=3000) as cluster:
        await cluster.wait_for_leader("a")
        await cluster.check_convergence()
        cluster.disks["c"].write_error = errno.ENOSPC
        # "b" keeps only `min_retained_log_bytes` until the leader notices the lag. That happens at the first
        # tick after it has sent an entry to "c", which it may defer.
        await cluster.commit_commands(1)
        leader = cluster.hosts["a"]._supervisors[GROUP].replica.core.leader
        await wait_until(lambda: leader.followers["c"].next_index > leader._log.last_index)
        await wait_until(lambda: leader._announced_retained_index is not None)
        await cluster.commit_commands(600)
        for name in "ab":
            assert len(list_segments(tmp_path / name)) >= 25
            cluster.disks[name].free_bytes = 1000
            await wait_until(lambda name=name: len(list_segments(tmp_path / name)) < 12)
        assert cluster.get_status("a").role == "leader"
        cluster.disks["c"].write_error = None
        await cluster.check_convergence()


def test_restarted_replica_is_catching_up_until_it_has_saved_what_it_missed():
    group = start_led_group()
    group.propose_command("a")
    group.run_rounds("ab", 40)
    group.start_replica("c")
    group.stalled_disks.add("c")
    group.run_rounds("abc", 3)
    assert (group["c"].recovery, group["c"].is_catching_up) == (None, True)
    assert group["a"].leader.list_lagging_peers() == ("c",)
    group.resume_disk("c")
    group.run_rounds("abc", 1)
    assert (group["c"].is_catching_up, group["a"].leader.list_lagging_peers()) == (False, ())
