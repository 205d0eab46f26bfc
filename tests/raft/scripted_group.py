"""Cores that a test drives step by step: no message, write or tick happens unless it asks for one."""

import copy
import random

from msgspec.structs import replace

from bodega.raft.consensus.core import RaftCore
from bodega.raft.consensus.mark import HighWaterMark
from bodega.raft.messages import AppendRequest, Branch, Entry, LogBase, Membership, VoteRequest, VoteResponse
from bodega.raft.settings import RaftSettings
from tests.raft.simulator import DiskImage

# One entry per request, so that a test can replicate a part of a log.
SETTINGS = RaftSettings(max_append_bytes=1)


def is_vote_message(message):
    return isinstance(message, VoteRequest | VoteResponse)


def list_terms(core):
    return [core.log.get_term(index) for index in range(core.log.base.index + 1, core.log.last_index + 1)]


def create_append(term, previous=(1, 1), entry_terms=(), commit_index=0, epoch=0, read_sequence=0):
    """`previous` is the (term, index) before the entries."""
    entries = [Entry(entry_term, b"command") for entry_term in entry_terms]
    return AppendRequest(
        term, previous[1], previous[0], False, entries, epoch, commit_index, read_sequence, Branch()
    )


class ScriptedGroup:
    """Every replica starts recovered, as a follower in term 1. `group["a"]` is a core."""

    def __init__(self, voters="abc", spares="", settings=SETTINGS):
        self.voters, self.settings = voters, settings
        self.random = random.Random(0)
        initial = DiskImage(1, LogBase(), (Entry(1, None, Membership(tuple(voters))),))
        self.disks = dict.fromkeys(voters + spares, initial)
        self.marks = {name: HighWaterMark() for name in self.disks}
        self.cores, self.writes = {}, {}
        self.stalled_disks = set()
        self.messages = []  # In flight: (sender, receiver, message).
        for name in self.disks:
            self.start_replica(name)
        self.exchange_messages()
        assert not any(core.recovery for core in self.cores.values())

    def __getitem__(self, name):
        return self.cores[name]

    def start_replica(self, name, disk=None, is_reboot=False, damage=None, desired_voters=None):
        """Replace the running incarnation, whose outstanding write is lost."""
        disk = self.disks[name] = disk or self.disks[name]
        if is_reboot:
            self.marks[name] = HighWaterMark()
        log = disk.load_log()
        mark = copy.deepcopy(self.marks[name])
        core = self.cores[name] = RaftCore(name, log, disk.term, self.settings, self.random, mark, damage)
        core.is_state_machine_open = True
        # A leader with desired voters changes the membership, so only an empty disk gets them by default.
        core.desired_voters = tuple(desired_voters or (() if disk.term else self.voters))
        self.writes.pop(name, None)
        core.start_recovery()
        self.flush_core(name)
        return core

    def flush_core(self, name):
        """Do the driver's work. Writes complete at once, unless the disk is stalled."""
        core = self.cores[name]
        while True:
            if mark := core.take_mark():
                self.marks[name] = copy.deepcopy(mark)
            core.applied_index = max(core.applied_index, min(core.commit_index, core.log.durable_index))
            self.messages += [(name, peer, message) for peer, message in core.take_messages()]
            if batch := core.take_write():
                self.writes[name] = batch
            if name not in self.writes or name in self.stalled_disks:
                return
            self.disks[name] = self.disks[name].apply_batch(self.writes.pop(name))
            core.complete_write()

    def resume_disk(self, name):
        self.stalled_disks.discard(name)
        self.flush_core(name)

    def take_messages(self):
        messages, self.messages = self.messages, []
        return messages

    def deliver_message(self, sender, receiver, message):
        """Return what `receiver` sends in reaction, which also stays in flight."""
        start = len(self.messages)
        if getattr(message, "branch", None) == Branch():  # A test wrote it, for the receiver's history.
            message = replace(message, branch=self.cores[receiver].branch)
        if not isinstance(message, tuple):
            self.cores[receiver].handle_message(sender, message)
            self.flush_core(receiver)
        elif self.cores[receiver].handle_heartbeat(sender, message):
            self.flush_core(receiver)
        return [message for _, _, message in self.messages[start:]]

    def exchange_messages(self, names=None, is_delivered=lambda message: True):
        """Deliver messages among `names` until none is in flight. Return the others, which are dropped."""
        dropped = []
        for _ in range(10_000):
            if not self.messages:
                return dropped
            sender, receiver, message = item = self.messages.pop(0)
            if {sender, receiver} <= set(names or self.cores) and is_delivered(message):
                self.deliver_message(*item)
            else:
                dropped.append(item)
        raise AssertionError(f"the exchange does not end: {self.messages[-4:]}")

    def run_ticks(self, names, tick_count=1):
        """Every tick is a heartbeat. What the replicas send stays in flight."""
        for _ in range(tick_count):
            for name in names:
                core = self.cores[name]
                if core.handle_tick(0):
                    self.flush_core(name)
                self.messages += [(name, peer, core.get_heartbeat()) for peer in core.list_heartbeat_peers()]

    def run_rounds(self, names, round_count, is_delivered=lambda message: True):
        for _ in range(round_count):
            self.run_ticks(names)
            self.exchange_messages(names, is_delivered)

    def start_campaign(self, name):
        """Skip the pre-vote."""
        self.cores[name]._start_campaign(is_pre_vote=False)
        self.flush_core(name)

    def elect_leader(self, name, voters=None, is_delivered=lambda message: True):
        """Campaign among `voters`, again if their term was ahead."""
        for _ in range(2):
            self.start_campaign(name)
            self.exchange_messages(voters, is_delivered)
            if self.cores[name].leader:
                return self.cores[name]
        raise AssertionError(f"{name} was not elected by {voters}")

    def propose_command(self, name, command=b"command"):
        self.cores[name].leader.append_command(command)
        self.flush_core(name)
        return self.cores[name].log.last_index

    def request_read(self, name):
        sequence = self.cores[name].leader.request_read()
        self.flush_core(name)
        return sequence


def start_led_group(voters="abc", spares=""):
    """a leads term 2, and has committed its first entry, at index 2."""
    group = ScriptedGroup(voters, spares)
    group.elect_leader("a", voters)
    group.run_rounds(voters, 1)
    assert {group[name].commit_index for name in voters} == {2}
    return group


def request_vote(group, candidate, voter, term, position=(1, 1), is_pre_vote=False):
    responses = group.deliver_message(candidate, voter, VoteRequest(term, is_pre_vote, 0, position, Branch()))
    return any(response.is_granted for response in responses if isinstance(response, VoteResponse))
