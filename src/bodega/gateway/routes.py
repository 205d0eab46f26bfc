"""What a gateway tells its members about health: which stores to avoid, and whether to leave the gateway.

A leader that has gone silent is either dead, or cut off from this gateway alone. Members should wait in the
first case, because thousands of them would otherwise change gateways in every election, and move in the
second. The leader's followers know which it is.
"""

import asyncio

from bodega.gateway.leaders import LeaderTable
from bodega.protocol.health_messages import Defect, FindLeaders
from bodega.protocol.topology import ProcessRole
from bodega.runtime.tasks import cancel_futures
from bodega.transport.health import CHECK_INTERVAL_SECONDS
from bodega.transport.router import CALL_TIMEOUT_SECONDS, Router

# The answers of followers that show a silent leader to be alive. One that has only stalled reaches its
# followers and gateways at once, so the first answer proves nothing.
_SILENT_ANSWER_COUNT = 2
# A killed leader resets its connections at once, but its followers miss its heartbeat only after 0.5 s.
_RESET_ANSWER_COUNT = 4


class RouteReporter:
    def __init__(self, router: Router, leaders: LeaderTable) -> None:
        self._router = router
        self._health = router.health
        self._health.adopts_gateway_suspects = False  # Two gateways would confirm each other permanently.
        self._leaders = leaders

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._find_hidden_leaders())
            while True:
                failed_names = filter(self._health.has_failed, self._router.topology.processes)
                self._leaders.set_failed_processes(set(failed_names))
                self._update_report()
                await self._health.changed.wait_for_change()

    def _list_suspect_stores(self) -> list[str]:
        """Include those of a node whose registries have all failed, which no call may have noticed yet."""
        topology, health = self._router.topology, self._health
        has_node_failed: dict[str, bool] = {}
        for name in topology.get_process_names(ProcessRole.REGISTRY):
            node = topology.processes[name].node
            has_node_failed[node] = has_node_failed.get(node, True) and health.has_failed(name)
        return [
            name
            for name in topology.get_process_names(ProcessRole.STORE)
            if health.is_suspect(name) or has_node_failed.get(topology.processes[name].node)
        ]

    def _update_report(self) -> None:
        topology, health = self._router.topology, self._health
        health.report_suspects(self._list_suspect_stores())
        health.report_pacing(bool(health.pacing_peers))
        reaches_no_store = bool(topology.active_stores) and all(
            map(health.has_failed, topology.active_stores)
        )
        is_cut_off = self._leaders.is_isolated() or any(map(self._leaders.is_cut_off, topology.replicas))
        health.report_defect(Defect.NO_ROUTE, reaches_no_store or is_cut_off)

    async def _find_hidden_leaders(self) -> None:
        leaders, router = self._leaders, self._router
        while True:
            await leaders.changed.wait_until(
                lambda: leaders.reachable_group_count < len(router.topology.replicas)
            )
            answer_counts: dict[str, int] = {}  # By group, without interruption.
            while leaders.reachable_group_count < len(router.topology.replicas):
                answers = await self._ask_followers()
                answer_counts = {group: answer_counts.get(group, 0) + 1 for group in answers}
                connected_names = {c.process.name for c in router.list_channels() if c.transport is not None}
                leaders.hidden_leaders = {
                    group: name
                    for group, name in answers.items()
                    if answer_counts[group]
                    >= (_SILENT_ANSWER_COUNT if name in connected_names else _RESET_ANSWER_COUNT)
                }
                self._update_report()

    async def _ask_followers(self) -> dict[str, str]:
        """Take one check interval. Return the leaders that have failed here, but that a follower hears."""
        groups_by_voter: dict[str, list[str]] = {}
        for group, voters in self._router.topology.replicas.items():
            if self._leaders.get_leader(group) is None:
                for voter in voters:
                    if not self._health.has_failed(voter):
                        groups_by_voter.setdefault(voter, []).append(group)
        calls = [
            self._router.start_call(voter, FindLeaders(groups), CALL_TIMEOUT_SECONDS)
            for voter, groups in groups_by_voter.items()
        ]
        try:
            await asyncio.sleep(CHECK_INTERVAL_SECONDS)
            answers = [call.result() for call in calls if call.done() and call.exception() is None]
        finally:
            cancel_futures(calls)
        return {g: name for answer in answers for g, name in answer.items() if self._health.has_failed(name)}
