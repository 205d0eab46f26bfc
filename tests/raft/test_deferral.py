"""Followers that a majority does not need get their entries in batches."""

import asyncio

import pytest
from msgspec.structs import replace

from bodega.raft.driver.leadership import TermLeadership
from bodega.raft.messages import AppendRequest
from tests.raft.scripted_group import start_led_group
from tests.raft.test_host import run_async
from tests.waiting import wait_until


def start_deferring_group(voters="abc"):
    group = start_led_group(voters)
    for core in group.cores.values():
        core.desired_voters = tuple(voters)
    group.run_rounds(voters, 1)
    return group


def take_receivers(group):
    return "".join(peer for _, peer, message in group.take_messages() if isinstance(message, AppendRequest))


@pytest.mark.parametrize(("voters", "expected"), [("abc", "b"), ("abcd", "bc"), ("abcde", "bc")])
def test_entry_and_read_go_at_once_only_to_the_first_successors(voters, expected):
    group = start_deferring_group(voters)
    for send_request in (group.propose_command, group.request_read):
        send_request("a")
        assert take_receivers(group) == expected


def test_deferred_follower_gets_its_batch_at_the_interval():
    group = start_deferring_group()
    index = group.propose_command("a")
    group.exchange_messages()
    assert group["a"].commit_index == index
    assert not any(group["a"].handle_tick(tick_count) for tick_count in (1, 2, 3))
    assert group["a"].handle_tick(group.settings.max_deferral_ticks)
    group.flush_core("a")
    assert take_receivers(group) == "c"
    group.propose_command("a")
    assert take_receivers(group) == "b"


def test_lost_probe_of_a_deferred_follower_is_repeated_in_an_idle_group():
    group = start_deferring_group()
    leader = group["a"].leader
    index = group.propose_command("a")
    group.exchange_messages()
    leader.followers["c"].is_probing = True
    for tick_count in range(1, 3 * group.settings.max_deferral_ticks):
        for progress in leader.followers.values():
            progress.silent_ticks = 0  # The heartbeats of their processes arrive.
        group["a"].handle_tick(tick_count)
        group.flush_core("a")
        group.exchange_messages()
    assert group["c"].log.last_index == index


def test_large_batch_is_not_deferred():
    group = start_deferring_group()
    group.propose_command("a", bytes(2**19))
    assert take_receivers(group) == "bc"


@pytest.mark.parametrize("cause", ["silent_successor", "transfer", "setting"])
def test_deferral_ends(cause):
    group = start_deferring_group()
    if cause == "silent_successor":
        group.run_rounds("ac", 8)
    elif cause == "transfer":
        group["a"].leader.start_transfer(candidates=("c",))
    else:
        group["a"].leader._settings = replace(group.settings, max_deferral_ticks=0)
        group.run_rounds("abc", 1)
    group.propose_command("a")
    assert "c" in take_receivers(group)


@pytest.mark.parametrize("is_read", [False, True])
@pytest.mark.parametrize("is_late", [False, True])
@run_async
async def test_only_a_late_commit_or_read_is_hedged(is_late, is_read):
    group = start_deferring_group()

    def flush_core():
        leadership.update_hedge_timer()
        group.flush_core("a")

    leadership = TermLeadership("group", group["a"], group["a"].leader, flush_core)
    leadership.confirm_leadership() if is_read else leadership.propose_command(b"")
    if is_late:
        assert take_receivers(group) == "b"
        flush_core()
        await wait_until(lambda: group.messages)
        assert take_receivers(group) == "c"
    else:
        group.exchange_messages()
        flush_core()
        await asyncio.sleep(2 * group.settings.hedge_seconds)
        assert group.messages == []
    assert leadership._hedge is None


@pytest.mark.parametrize("is_read", [False, True])
@run_async
async def test_hedge_delay_grows_only_while_hedges_are_useless(is_read):
    group = start_deferring_group()
    leadership = TermLeadership("group", group["a"], group["a"].leader, lambda: group.flush_core("a"))

    def hedge_request(slow_peer):
        leadership.confirm_leadership() if is_read else leadership.propose_command(b"")
        leadership.update_hedge_timer()
        leadership._hedge[0].cancel()
        leadership._send_hedge()
        messages = group.take_messages()
        group.messages += [message for message in messages if message[1] != slow_peer]
        group.exchange_messages()
        leadership.update_hedge_timer()
        group.messages += [message for message in messages if message[1] == slow_peer]
        group.exchange_messages()
        return leadership._hedge_factor

    assert [hedge_request(slow_peer="c") for _ in range(4)] == [2, 4, 8, 8]
    assert [hedge_request(slow_peer="b") for _ in range(4)] == [4, 2, 1, 1]
