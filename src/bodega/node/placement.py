"""Which registry processes should hold each group, and which should lead it. Pure and deterministic.

One function serves the first placement and every later change. It starts from the current
placement, so that few replicas move. In order of priority: a group's replicas are on different
nodes, are spread over zones, and shard replicas and leaders are spread evenly over processes.
"""

from collections import Counter, deque
from collections.abc import Iterable

from bodega.node.successor_placement import exchange_followers
from bodega.protocol.topology import LEDGER_GROUP, ProcessInfo

SHARD_REPLICA_COUNT = 3
_LARGE_LEDGER_REPLICA_COUNT = 5
# The ledger's work grows with the cluster. From here its processes hold no shards (journal/scale-out.md).
_MIN_PROCESS_COUNT_FOR_DEDICATED_LEDGER = 30
# Below this count, only if the other processes are at least as many as the shards.
_MIN_PROCESS_COUNT_FOR_DISPLACING_SHARDS = 60


def count_replicas(group: str, registries: Iterable[ProcessInfo]) -> int:
    node_counts = Counter({process.node: process.zone for process in registries}.values())  # By zone.
    if group == LEDGER_GROUP:
        # Three voters in three zones survive the loss of any one, so five must too: at most two per zone.
        zone_limit = 2 if len(node_counts) >= SHARD_REPLICA_COUNT else _LARGE_LEDGER_REPLICA_COUNT
        if sum(min(count, zone_limit) for count in node_counts.values()) >= _LARGE_LEDGER_REPLICA_COUNT:
            return _LARGE_LEDGER_REPLICA_COUNT
    return min(SHARD_REPLICA_COUNT, node_counts.total())


def place_replicas(current: dict[str, list[str]], registries: list[ProcessInfo]) -> dict[str, list[str]]:
    """Return each group's voters among `registries`, the preferred leader first."""
    ledger = _Placement({LEDGER_GROUP: current[LEDGER_GROUP]}, registries)
    ledger.place_ledger()
    others = [process for process in registries if process.name not in ledger.replicas[LEDGER_GROUP]]
    has_same_nodes = {process.node for process in others} == {process.node for process in registries}
    shard_count = len(current) - 1
    has_capacity = shard_count <= len(others) or len(registries) >= _MIN_PROCESS_COUNT_FOR_DISPLACING_SHARDS
    if len(registries) >= _MIN_PROCESS_COUNT_FOR_DEDICATED_LEDGER and has_same_nodes and has_capacity:
        return _place_groups(current, others) | ledger.replicas
    return _place_groups(current, registries)


def count_shard_processes(registries: list[ProcessInfo]) -> int:
    """Return how many of `registries` may hold shards."""
    if len(registries) < _MIN_PROCESS_COUNT_FOR_DEDICATED_LEDGER:
        return len(registries)
    return len(registries) - count_replicas(LEDGER_GROUP, registries)


def _place_groups(current: dict[str, list[str]], registries: list[ProcessInfo]) -> dict[str, list[str]]:
    placement = _Placement(current, registries)
    shard_groups = [group for group in current if group != LEDGER_GROUP]
    for group in shard_groups:
        placement.resize_group(group)
    while placement.move_one_replica(shard_groups):
        pass
    placement.place_ledger()
    while placement.shift_one_leader(shard_groups):
        pass
    new_groups = [group for group in shard_groups if not current[group]]
    placement.spread_successors(new_groups)
    exchange_followers([placement.replicas[group] for group in new_groups], {p.name: p for p in registries})
    return placement.replicas


class _Placement:
    def __init__(self, current: dict[str, list[str]], registries: list[ProcessInfo]) -> None:
        self._current = current
        self._processes = {process.name: process for process in registries}
        self._process_counts = Counter(process.node for process in registries)
        self._zones = sorted({process.zone for process in registries})
        # Loads count shard replicas only: the ledger's one replica cannot be divided evenly.
        self._process_loads: Counter[str] = Counter()
        self._node_loads: Counter[str] = Counter()
        self.replicas: dict[str, list[str]] = {group: [] for group in current}
        for group, names in current.items():
            for name in names:
                if name in self._processes:
                    self._add_replica(group, name)

    def place_ledger(self) -> None:
        self.resize_group(LEDGER_GROUP)
        while self.move_one_replica([LEDGER_GROUP]):
            pass

    def resize_group(self, group: str) -> None:
        names = self.replicas[group]
        replica_count = count_replicas(group, self._processes.values())
        while len(names) > replica_count:
            self._remove_replica(
                group,
                max(reversed(names), key=lambda name: self._count_zone(names, self._processes[name].zone)),
            )
        while len(names) < replica_count:
            self._add_replica(group, self._choose_process(names))

    def move_one_replica(self, groups: list[str]) -> bool:
        """Make one move that improves the spread, if there is any. Each lowers a bounded cost."""
        loads = {name: self._get_load(name) for name in self._processes}
        least_load = min(loads.values())
        replicas = [(group, name) for group in groups for name in self.replicas[group]]
        # A replica that is not yet where it is planned moves again at no cost.
        replicas.sort(key=lambda pair: (loads[pair[1]], pair[1] not in self._current[pair[0]]), reverse=True)
        for group, source in replicas:
            others = [name for name in self.replicas[group] if name != source]
            # Only a better zone is worth moving a replica of the ledger.
            compared = slice(1 if group == LEDGER_GROUP else None)
            self._change_load(group, source, -1)
            cost = self._get_cost(others, source)[compared]
            target = source
            lower_bound = (min(self._count_zone(others, zone) for zone in self._zones), *least_load)
            if lower_bound[compared] < cost:  # Otherwise the search, which dominates the time, is futile.
                target = self._choose_process(others)
            is_better = self._get_cost(others, target)[compared] < cost
            self._change_load(group, source, 1)
            if is_better:
                self._remove_replica(group, source)
                self._add_replica(group, target)
                return True
        return False

    def shift_one_leader(self, groups: list[str]) -> bool:
        """Pass leaderships along an augmenting path to a process, or else a node, that has fewer."""
        led_groups: dict[str, list[str]] = {name: [] for name in self._processes}
        for group in groups:
            led_groups[self.replicas[group][0]].append(group)
        node_counts = Counter(self._processes[self.replicas[group][0]].node for group in groups)

        def get_cost(name: str, source: str) -> tuple[int, float]:
            """Return the load of `name` once `source` has given up one leadership."""
            node = self._processes[name].node
            node_count = node_counts[node] - (node == self._processes[source].node)
            return len(led_groups[name]) - (name == source), node_count / self._process_counts[node]

        for source in sorted(led_groups, key=lambda name: -len(led_groups[name])):
            paths: dict[str, list[tuple[str, str]]] = {source: []}
            queue = deque([source])
            while queue:
                name = queue.popleft()
                if get_cost(name, source) < get_cost(source, source):
                    for group, leader in paths[name]:
                        self.replicas[group].remove(leader)
                        self.replicas[group].insert(0, leader)
                    return True
                for group in led_groups[name]:
                    for follower in self.replicas[group]:
                        if follower not in paths:
                            paths[follower] = [*paths[name], (group, follower)]
                            queue.append(follower)
        return False

    def spread_successors(self, groups: list[str]) -> None:
        """Order the followers so that the leaderships of a failed node go to several nodes.

        The second voter wins the next election, and is the follower that gets entries without deferral.
        """
        pair_counts: Counter[tuple[str, str]] = Counter()  # By the nodes of leader and successor.
        node_counts: Counter[str] = Counter()
        for group in groups:
            leader, *followers = self.replicas[group]
            nodes = {name: self._processes[name].node for name in self.replicas[group]}
            costs = {name: (pair_counts[nodes[leader], n], node_counts[n]) for name, n in nodes.items()}
            followers.sort(key=costs.__getitem__)
            self.replicas[group] = [leader, *followers]
            if followers:
                pair_counts[nodes[leader], nodes[followers[0]]] += 1
                node_counts[nodes[followers[0]]] += 1

    def _choose_process(self, others: list[str]) -> str:
        used_nodes = {self._processes[name].node for name in others}
        zone_counts = {zone: self._count_zone(others, zone) for zone in self._zones}
        candidates = (process for process in self._processes.values() if process.node not in used_nodes)
        return min(candidates, key=lambda p: (zone_counts[p.zone], self._get_load(p.name))).name

    def _get_cost(self, others: list[str], name: str) -> tuple[int, int, float]:
        return self._count_zone(others, self._processes[name].zone), *self._get_load(name)

    def _get_load(self, name: str) -> tuple[int, float]:
        node = self._processes[name].node
        return self._process_loads[name], self._node_loads[node] / self._process_counts[node]

    def _count_zone(self, names: Iterable[str], zone: str) -> int:
        return sum(self._processes[name].zone == zone for name in names)

    def _add_replica(self, group: str, name: str) -> None:
        self.replicas[group].append(name)
        self._change_load(group, name, 1)

    def _remove_replica(self, group: str, name: str) -> None:
        self.replicas[group].remove(name)
        self._change_load(group, name, -1)

    def _change_load(self, group: str, name: str, change: int) -> None:
        if group != LEDGER_GROUP:
            self._process_loads[name] += change
            self._node_loads[self._processes[name].node] += change
