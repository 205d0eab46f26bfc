"""Restores every voter of an earlier membership from images, after the group has made them a minority.

The images also hold the desired voters of their time. So those replicas may fork the log, and are exempt from
the safety checks until they have a later change of voters. From then on their whole log must be the group's.

Many seeds: python -m tests.raft.fork_simulator FIRST_SEED SEED_COUNT
"""

import itertools
import random
import sys

from bodega.raft.messages import BranchNotice
from tests.raft.simulator import Simulation, main


class ForkSimulation(Simulation):
    def __init__(self, seed):
        self.stale_names, self.stale_desired_voters = set(), {}
        super().__init__(seed, voter_count=random.Random(seed).choice([1, 3]), spare_count=4)

    def start_node(self, node):
        super().start_node(node)
        node.core.desired_voters = self.stale_desired_voters.get(node.name, self.desired_voters)

    def _check_safety(self, node, core):
        if node.name in self.stale_names:
            if self.first_later_marker not in core.log.membership.markers:
                return
            self.stale_names.remove(node.name)
            for index in range(core.log.base.index + 1, core.commit_index + 1):
                assert self._read_entry(node, index) == self.committed[index], f"another entry at {index=}"
        super()._check_safety(node, core)

    def learn_topology(self, name):
        """Like a registry, update the desired voters, and ask their leader about a surplus replica."""
        self.stale_desired_voters.pop(name, None)
        if core := self.nodes[name].core:
            core.desired_voters = self.desired_voters
        if name not in self.desired_voters:
            if leader := self.get_leader():
                self._send_message(leader.name, name, BranchNotice(leader.branch))
            self.schedule_event(1, self.learn_topology, name)

    def get_leader(self):
        leaders = [core for core in self.get_cores() if core.leader and core.name not in self.stale_names]
        return max(leaders, key=lambda core: core.term, default=None)

    def run_random_scenario(self):
        choose, old_voters = self.random.choice, self.desired_voters
        self.fault_kinds = ["crash", "pause", "isolate", "links", "heal", "heal"]
        self.run_workload(3, fault_probability=choose([0, 0.08]))
        images = {name: self.nodes[name].disk for name in old_voters}
        self.run_workload(choose([0, 2]), fault_probability=0.08)

        voter_count = choose([3, 5])
        kept_count = self.random.randint(max(0, voter_count - 4), min(len(old_voters), voter_count // 2))
        spares = [name for name in self.nodes if name not in old_voters]
        voters = [*old_voters[:kept_count], *spares[: voter_count - kept_count]]
        self.set_desired_voters(self.random.sample(voters, voter_count))
        self.run_workload(3, fault_probability=choose([0, 0.08]))
        self.blocked_links = set()
        self.run_until(self.has_converged, 60)
        self.first_later_marker = next(
            m for m in self.get_leader().log.membership.markers if m.changes_voters
        )
        self.run_workload(1, fault_probability=0)

        self.stale_names, self.stale_desired_voters = set(old_voters), dict.fromkeys(old_voters, old_voters)
        has_power_loss = self.random.random() < 0.5
        for name, node in self.nodes.items():
            if name in images:
                self.lose_disk(node, images[name], is_reboot=has_power_loss or self.random.random() < 0.5)
                self.schedule_event(choose([0, 3, 10]), self.learn_topology, name)
            elif has_power_loss:
                self.crash_node(node)
            self.schedule_event(0 if name in images else choose([0, 3, 5]), self.start_node, node)
        if self.random.random() < 0.5:
            links = itertools.permutations(self.nodes, 2)
            self.blocked_links = {link for link in links if (link[0] in images) != (link[1] in images)}
        self.run_workload(3, fault_probability=0)
        super().run_random_scenario()
        assert self.stale_names.isdisjoint(self.desired_voters)
        assert [core.name for core in self.get_cores() if core.leader] == [self.desired_voters[0]]


if __name__ == "__main__":
    sys.exit(main(*map(int, sys.argv[1:]), create_simulation=ForkSimulation))
