"""A seeded discrete-event simulation of RaftCore: faults with safety checks, then liveness.

Fault model: any loss, duplication, delay and partition of messages; any number of pauses and of
crashes that lose the unsynced write, with or without the high-water mark; and a minority of replicas at a
time with an old or empty disk, or back on an earlier machine with the disk and mark that it had there.

Many seeds: python -m tests.raft.simulator FIRST_SEED SEED_COUNT
"""

import copy
import heapq
import itertools
import random
import sys
from collections import Counter
from dataclasses import dataclass, field, replace

from msgspec.structs import replace as replace_fields

from bodega.raft.consensus.core import RaftCore
from bodega.raft.consensus.log import Log
from bodega.raft.consensus.mark import HighWaterMark
from bodega.raft.errors import SupersededLogError
from bodega.raft.messages import AppendResponse, Entry, FetchResponse, LogBase, Membership
from bodega.raft.settings import RaftSettings

SETTINGS = RaftSettings(
    max_append_bytes=600,
    max_in_flight_bytes=2000,
    max_uncommitted_bytes=4000,
    entry_cache_bytes=1000,
    preferred_leader_ticks=10,
)


@dataclass(frozen=True)
class DiskImage:
    term: int = 0
    base: LogBase = field(default_factory=LogBase)
    entries: tuple = ()
    committed_membership_index: int = 0

    def load_log(self):
        log = Log(self.base)
        log.append_entries(self.entries)
        log.record_commit(self.committed_membership_index)
        log.written_index = log.durable_index = log.last_index
        return log

    def apply_batch(self, batch):
        entries = self.entries
        if batch.entries:
            entries = entries[: batch.first_index - 1 - self.base.index] + tuple(batch.entries)
        return DiskImage(batch.term, self.base, entries, batch.committed_membership_index)


@dataclass
class Node:
    name: str
    disk: DiskImage
    backups: list
    core: RaftCore | None = None
    write: object = None
    reads: list = field(default_factory=list)
    resume_time: float = 0.0
    has_lost_data: bool = False
    mark: HighWaterMark = field(default_factory=HighWaterMark)
    other_machine: tuple = field(default_factory=lambda: (DiskImage(), HighWaterMark()))
    move_count: int = 0


class Simulation:
    def __init__(self, seed, voter_count=None, spare_count=2, settings=SETTINGS):
        self.random = random.Random(seed)
        self.settings = settings
        self.counts = Counter()
        self.time = 0.0
        self.delay_seconds, self.write_seconds = 0.001, 0.001
        self.loss_probability = self.slow_probability = 0.0
        self.fault_kinds = ["crash", "disk", "disk", "pause", "isolate", "links", "heal", "heal"]
        self.fault_kinds += ["members", "other"]
        self.blocked_links = set()
        # Called with (sender, receiver, message); a true result drops the message.
        self.intercept_message = lambda *_: False
        self.leaders, self.committed, self.commit_terms = {}, [None], [0]
        self._events, self._event_numbers = [], itertools.count()

        voter_count = voter_count or self.random.choice([1, 3, 3, 3, 5, 5])
        names = "abcdefg"[: voter_count + spare_count]
        self.desired_voters = tuple(names[:voter_count])
        self.min_voter_count = voter_count
        initial = DiskImage(1, LogBase(), (Entry(1, None, Membership(self.desired_voters)),))
        disks = {name: initial if name in self.desired_voters else DiskImage() for name in names}
        self.nodes = {name: Node(name, disk, [disk]) for name, disk in disks.items()}
        for node in self.nodes.values():
            self.start_node(node)

    def schedule_event(self, delay_seconds, function, *arguments):
        heapq.heappush(
            self._events, (self.time + delay_seconds, next(self._event_numbers), function, arguments)
        )

    def run_for(self, seconds):
        end_time = self.time + seconds
        while self._events and self._events[0][0] <= end_time:
            self.time, _, function, arguments = heapq.heappop(self._events)
            function(*arguments)
        self.time = end_time

    def run_until(self, predicate, timeout_seconds=30, step_seconds=0.01):
        start_time = self.time
        while not predicate():
            assert self.time < start_time + timeout_seconds, f"no progress:\n{self.describe_nodes()}"
            self.run_for(step_seconds)
        return self.time - start_time

    def describe_nodes(self):
        return "\n".join(
            f"{core.name}: term={core.term} leader={core.leader_name} commit={core.commit_index} "
            f"base={core.log.base.index} {core.log.position} {core.log.membership} "
            f"missing={core.recovery and core.recovery.get_status()}"
            for core in self.get_cores()
        )

    def get_cores(self):
        return [node.core for node in self.nodes.values() if node.core]

    def get_leader(self):
        return max((core for core in self.get_cores() if core.leader), key=lambda c: c.term, default=None)

    # The driver

    def start_node(self, node):
        if node.core:
            return
        log = node.disk.load_log()
        node.core = RaftCore(
            node.name, log, node.disk.term, self.settings, self.random, copy.deepcopy(node.mark)
        )
        node.core.is_state_machine_open = True
        node.core.desired_voters = self.desired_voters
        node.resume_time = 0.0
        self._schedule_input(0, node, node.core.start_recovery)
        self._schedule_input(self.random.uniform(0, self.settings.tick_seconds), node, self._tick, node, 0)

    def crash_node(self, node, is_reboot=True):
        if is_reboot:
            node.mark = HighWaterMark()
        if node.write and self.random.random() < 0.5:
            node.disk = node.disk.apply_batch(node.write)
        elif node.write:
            self.counts["lost_write"] += 1
        node.core, node.write, node.reads = None, None, []

    def lose_disk(self, node, image, is_reboot=True):
        self.crash_node(node, is_reboot)
        node.disk, node.has_lost_data = image, True
        self.counts["old_disk" if image.term else "empty_disk"] += 1

    def move_node(self, node):
        """Swap the node's two machines. The messages of the first one are not delivered afterwards."""
        self.crash_node(node, is_reboot=False)
        (node.disk, node.mark), node.other_machine = node.other_machine, (node.disk, node.mark)
        node.has_lost_data = True
        node.move_count += 1
        self.counts["earlier_machine"] += node.mark.lineage is not None

    def _schedule_input(self, delay_seconds, node, function, *arguments):
        self.schedule_event(delay_seconds, self._run_input, node, node.core, function, arguments)

    def _run_input(self, node, core, function, arguments):
        if node.core is not core:
            return
        if node.resume_time > self.time:
            self._schedule_input(node.resume_time - self.time, node, function, *arguments)
            return
        try:
            function(*arguments)
        except SupersededLogError:
            self.counts["superseded_log"] += 1
            committed_markers = {m for e in self.committed[1:] if e.membership for m in e.membership.markers}
            assert set(core.log.membership.markers) - committed_markers, "a log that only lags was superseded"
            self.lose_disk(node, DiskImage())
            self.start_node(node)
        else:
            self._flush(node, core)

    def _tick(self, node, tick_count):
        node.core.handle_tick(tick_count)
        if tick_count % self.settings.heartbeat_ticks == 0:
            for peer in node.core.list_heartbeat_peers():
                self._send_message(node.name, peer, node.core.get_heartbeat())
        if node.core.snapshot_source:
            self._fetch_snapshot(node, self.nodes[node.core.snapshot_source].core)
        self._schedule_input(self.settings.tick_seconds, node, self._tick, node, tick_count + 1)

    def _flush(self, node, core):
        if mark := core.take_mark():
            self.counts["proven_restart"] += mark.lineage not in (None, core.incarnation)
            node.mark = replace_fields(mark, peer_lineages=dict(mark.peer_lineages))
        self._check_safety(node, core)
        core.applied_index = max(core.applied_index, min(core.commit_index, core.log.durable_index))
        for peer, message in core.take_messages():
            self._send_message(node.name, peer, message)
        if batch := core.take_write():
            node.write = batch
            self._schedule_input(self._draw_delay(self.write_seconds), node, self._complete_write, node)
        if core.log.missing_index is not None:
            self._schedule_input(self.write_seconds, node, self._load_entries, node)

    def _draw_delay(self, typical_seconds):
        if self.random.random() < self.slow_probability:
            return self.random.uniform(0, 3)
        return typical_seconds * self.random.uniform(0.9, 1.1)

    def _send_message(self, sender, receiver, message):
        if (sender, receiver) in self.blocked_links or self.intercept_message(sender, receiver, message):
            return
        for _ in range(1 + (self.random.random() < self.slow_probability)):
            if self.random.random() >= self.loss_probability:
                arguments = sender, receiver, message, self.nodes[sender].move_count
                self.schedule_event(self._draw_delay(self.delay_seconds), self.deliver_message, *arguments)

    def deliver_message(self, sender, receiver, message, move_count=0):
        node = self.nodes[receiver]
        if (core := node.core) and move_count == self.nodes[sender].move_count:
            self.counts["fetched_entries"] += isinstance(message, FetchResponse) and bool(message.entries)
            self.counts["stale_acknowledgement"] += bool(
                isinstance(message, AppendResponse) and core.leader and message.epoch != core.fence.epoch
            )
            handle = core.handle_heartbeat if isinstance(message, tuple) else core.handle_message
            self._run_input(node, core, handle, (sender, message))

    def _complete_write(self, node):
        disk = node.disk
        self.counts["truncation"] += node.write.first_index <= disk.base.index + len(disk.entries)
        node.disk, node.write = disk.apply_batch(node.write), None
        node.core.complete_write()

    def _load_entries(self, node):
        log, disk = node.core.log, node.disk
        if log.missing_index is not None and log.missing_index > disk.base.index:
            start = log.missing_index - disk.base.index - 1
            log.add_loaded_entries(log.missing_index, list(disk.entries[start : start + 8]))
            self.counts["loaded_entries"] += 1
        log.missing_index = None

    def compact_log(self, node):
        core, disk = node.core, node.disk
        if core and core.applied_index > disk.base.index:
            index = self.random.randint(disk.base.index + 1, core.applied_index)
            core.log.compact(index)
            node.disk = replace(disk, base=core.log.base, entries=disk.entries[index - disk.base.index :])

    def _fetch_snapshot(self, node, source):
        node.core.snapshot_source = None
        if source and (source.name, node.name) not in self.blocked_links:
            base = source.log.get_base_at(source.applied_index)
            self._schedule_input(self._draw_delay(0.05), node, self._install_snapshot, node, base)

    def _install_snapshot(self, node, base):
        if not node.write and node.core.is_snapshot_needed(base):
            node.core.restore_snapshot(base)
            node.disk = DiskImage(node.core.term, base)
            self.counts["snapshot"] += 1

    def propose_command(self, core, is_read_only):
        """Request one read and, unless `is_read_only`, propose one command."""
        node, leader, log = self.nodes[core.name], core.leader, core.log
        if node.resume_time > self.time:
            return
        is_full = log.count_bytes(core.applied_index, log.last_index) > self.settings.max_uncommitted_bytes
        if leader.transfer_target is None and not is_full and not is_read_only:
            leader.append_command(self.random.randbytes(8))
        node.reads.append((leader, leader.request_read(), log.last_index, len(self.committed) - 1))
        self._flush(node, core)

    # Safety

    def _check_safety(self, node, core):
        log = core.log
        node.has_lost_data &= core.recovery is not None
        if core.leader and core.term not in self.leaders:
            self.leaders[core.term] = core.leader
            for index in range(log.base.index + 1, len(self.committed)):
                if self.commit_terms[index] < core.term:
                    assert log.has_entry(index, self.committed[index].term), (
                        f"the leader lacks committed {index=}"
                    )
        assert not core.leader or self.leaders[core.term] is core.leader, f"two leaders in term {core.term}"
        for index in range(max(core.applied_index, log.base.index) + 1, core.commit_index + 1):
            entry = self._read_entry(node, index)
            if index == len(self.committed):
                self.committed.append(entry)
                self.commit_terms.append(core.term)
                self.counts["membership_change"] += index > 1 and entry.membership is not None
            assert self.committed[index] == entry, f"two entries were committed at {index=}"
        while node.reads:
            leader, sequence, read_index, required_index = node.reads[0]
            if leader is core.leader:
                if leader.confirmed_read_sequence < sequence:
                    break
                assert read_index >= required_index, f"stale read at {read_index=}; {required_index=}"
                self.counts["read"] += 1
            node.reads.pop(0)

    def _read_entry(self, node, index):
        if index <= node.core.log.durable_index:
            return node.disk.entries[index - node.disk.base.index - 1]
        return node.core.log.get_entries(index, index, 0)[0]

    # Faults and workload

    def set_desired_voters(self, voters):
        self.desired_voters = tuple(voters)
        for core in self.get_cores():
            core.desired_voters = self.desired_voters

    def inject_fault(self):
        choose, nodes = self.random.choice, list(self.nodes.values())
        leader = self.get_leader()
        node = self.nodes[leader.name] if leader and self.random.random() < 0.4 else choose(nodes)
        restart_delay_seconds = choose([0, 0.01, 0.3, 2])
        match choose(self.fault_kinds):
            case "crash":
                for crashed_node in nodes if self.random.random() < 0.15 else [node]:
                    self.crash_node(crashed_node, is_reboot=self.random.random() < 0.4)
                    self.schedule_event(
                        restart_delay_seconds * self.random.random(), self.start_node, crashed_node
                    )
            case "disk":
                lost_count = sum(other.has_lost_data for other in nodes if other is not node)
                if lost_count < (self.min_voter_count - 1) // 2:
                    if self.random.random() < 0.3:
                        self.move_node(node)
                    else:
                        image = choose([DiskImage(), choose(node.backups), node.backups[-1]])
                        self.lose_disk(node, image, is_reboot=self.random.random() < 0.5)
                    self.schedule_event(restart_delay_seconds, self.start_node, node)
            case "pause":
                node.resume_time = self.time + self.random.uniform(0, 3)
            case "isolate":
                side = {node.name, choose(nodes).name}
                links = itertools.permutations(self.nodes, 2)
                self.blocked_links = {link for link in links if (link[0] in side) != (link[1] in side)}
            case "links":
                links = itertools.permutations(self.nodes, 2)
                self.blocked_links = {link for link in links if self.random.random() < 0.25}
            case "heal":
                self.blocked_links = set()
            case "members":
                voter_count = min(len(nodes), self.min_voter_count + choose([0, 0, 1, 2]))
                self.set_desired_voters(self.random.sample(list(self.nodes), voter_count))
            case "other" if leader:
                leader.is_degraded = True
                self.schedule_event(3, setattr, leader, "is_degraded", False)

    def run_workload(self, seconds, fault_probability):
        for _ in range(int(seconds / 0.05)):
            self.run_for(0.05)
            for core in self.get_cores():
                if core.leader and self.random.random() < 0.7:
                    self.propose_command(core, is_read_only=self.random.random() < 0.2)
            node = self.random.choice(list(self.nodes.values()))
            if self.random.random() < 0.05:
                self.compact_log(node)
            if self.random.random() < 0.1:
                node.backups.append(node.disk)
            if self.random.random() < fault_probability:
                self.inject_fault()

    def has_converged(self):
        leader = self.get_leader()
        return (
            leader is not None
            and leader.name == self.desired_voters[0]
            and set(leader.log.membership.voters) == set(self.desired_voters)
            and all(
                core and not core.recovery and core.applied_index == leader.log.last_index
                for core in (self.nodes[name].core for name in self.desired_voters)
            )
        )

    def run_random_scenario(self):
        choose = self.random.choice
        self.delay_seconds, self.write_seconds = choose([0.001, 0.02, 0.06]), choose([0.001, 0.03])
        self.loss_probability, self.slow_probability = choose([0, 0.02, 0.2]), choose([0, 0.01, 0.1])
        self.run_workload(30, fault_probability=choose([0.03, 0.08, 0.2]))
        self.blocked_links, self.loss_probability, self.slow_probability = set(), 0, 0
        self.run_until(self.has_converged, 60)
        committed_count = len(self.committed)
        self.run_workload(5, fault_probability=0)
        self.run_until(self.has_converged, 60)
        assert len(self.committed) > committed_count
        self.counts.update(election=len(self.leaders), commit=len(self.committed))


def main(first_seed, seed_count, create_simulation=Simulation):
    counts = Counter()
    for seed in range(first_seed, first_seed + seed_count):
        simulation = create_simulation(seed)
        try:
            simulation.run_random_scenario()
        except Exception as error:
            counts["failed_seed"] += 1
            print(f"{seed=} time={simulation.time:.2f} desired={simulation.desired_voters}: {error!r:.900}")
        counts += simulation.counts
    print(dict(counts))
    return int("failed_seed" in counts)


if __name__ == "__main__":
    sys.exit(main(*map(int, sys.argv[1:])))
