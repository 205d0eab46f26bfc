"""A gateway's long poll of each registry process, which brings its leaderships and the events of its shards.

A poll returns at once on an expiry or a change of leader. Its wait only delays the events of done claims,
the check of claims that are watched from now on, and the detection of a process that has gone silent.

Polls grow as gateways times registry processes. So in a large cluster, a poll is *quiet* and waits longer
unless a member needs its events, or its process is a *sentinel*: a replica of the ledger, or one process per
zone. The others are pinged when their zone's sentinel is late, or when another process takes over one of
their groups (journal/idle-cost.md).
"""

import asyncio
import zlib

from bodega.gateway.leaders import LeaderTable
from bodega.gateway.notices import Notices
from bodega.protocol.errors import BodegaError
from bodega.protocol.gateway_messages import QUIET_POLL_SECONDS, GroupEvents, WatchGroups
from bodega.protocol.timeouts import PROBE_TIMEOUT_SECONDS
from bodega.protocol.topology import LEDGER_GROUP, ProcessRole, parse_shard_group
from bodega.runtime.batch_interval import BATCH_INTERVAL_SECONDS, compute_batch_delay
from bodega.runtime.tasks import cancel_futures, cancel_tasks
from bodega.transport.health import CHECK_INTERVAL_SECONDS
from bodega.transport.router import Router

_MAX_PROMPT_WAIT_SECONDS = 2 * BATCH_INTERVAL_SECONDS
_MAX_POLLS_PER_SECOND = 32
_MAX_PROMPT_REGISTRY_COUNT = 32  # A cluster with more registry processes has quiet polls.
_BATCH_OFFSET_SECONDS = 0.1  # Polls end this long after the batch interval, when its updates are saved.


class RegistryPolls:
    def __init__(self, router: Router, leaders: LeaderTable, notices: Notices, node_name: str) -> None:
        self._router = router
        self._leaders = leaders
        self._notices = notices
        self._node_name = node_name
        self._node_hash = zlib.crc32(node_name.encode())  # Spreads the gateways over sentinels and time.
        self._names_by_zone: dict[str, list[str]] = {}
        self._registry_count = 0
        self._sentinels: set[str] = set()
        self._quiet_calls: dict[str, asyncio.Future[GroupEvents]] = {}  # By process name.

    @property
    def _has_quiet_polls(self) -> bool:
        return self._registry_count > _MAX_PROMPT_REGISTRY_COUNT

    async def run(self) -> None:
        router = self._router
        polls: dict[str, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as tasks:
            while True:
                topology = router.topology
                self._leaders.is_node_removed = is_removed = self._node_name in topology.removed_nodes
                names = [] if is_removed else topology.get_process_names(ProcessRole.REGISTRY)
                self._registry_count, self._names_by_zone = len(names), {}
                for name in names:
                    self._names_by_zone.setdefault(topology.processes[name].zone, []).append(name)
                await cancel_tasks([polls.pop(name) for name in list(polls) if name not in names])
                for name in names:
                    if name not in polls:
                        polls[name] = tasks.create_task(self._follow_registry(name))
                while router.topology is topology:
                    self._review_quiet_polls()
                    await router.topology_changed.wait_until(
                        lambda: router.topology is not topology,  # noqa: B023
                        self._compute_wait_seconds() if self._has_quiet_polls else None,
                    )

    def _review_quiet_polls(self) -> None:
        """Choose the sentinels, and cancel the polls that may no longer be quiet."""
        self._sentinels = set(self._router.topology.get_group_hosts(LEDGER_GROUP))
        for names in self._names_by_zone.values():
            if live_names := [name for name in names if not self._router.health.has_failed(name)]:
                self._sentinels.add(live_names[self._node_hash % len(live_names)])
        for name, call in self._quiet_calls.items():
            if not self._is_quiet(name):
                call.cancel()

    def _is_quiet(self, name: str) -> bool:
        return (
            self._has_quiet_polls
            and name not in self._sentinels
            and not self._notices.needs_prompt_events(self._list_led_shards(name))
        )

    def _list_led_shards(self, name: str) -> list[int]:
        return [parse_shard_group(group) for group in self._leaders.get_terms(name) if group != LEDGER_GROUP]

    async def _follow_registry(self, name: str) -> None:
        try:
            while True:
                await self._poll_registry(name)
        finally:
            self._leaders.record_loss(name)

    async def _poll_registry(self, name: str) -> None:
        terms, is_quiet = self._leaders.get_terms(name), self._is_quiet(name)
        cursors = self._notices.create_cursors(self._list_led_shards(name))
        wait_seconds = self._compute_quiet_wait_seconds() if is_quiet else self._compute_wait_seconds()
        request = WatchGroups(terms, cursors, wait_seconds, self._notices.list_surplus_sessions())
        call = self._router.start_call(name, request, PROBE_TIMEOUT_SECONDS)
        try:
            if is_quiet:
                self._quiet_calls[name] = call
                await asyncio.wait([call])
                if call.cancelled():
                    return
            elif self._has_quiet_polls and name in self._sentinels:
                await asyncio.wait([call], timeout=wait_seconds + CHECK_INTERVAL_SECONDS)
                if not call.done():
                    self._probe_zone(name)
            events = await call
        except BodegaError:
            await asyncio.sleep(CHECK_INTERVAL_SECONDS)
            return
        finally:
            self._quiet_calls.pop(name, None)
            cancel_futures([call])
        if self._has_quiet_polls:
            self._probe_previous_leaders(name, events.terms)
        self._leaders.record_events(name, events)
        self._notices.record_demand(events.demanded_sessions)
        for shard, shard_events in events.shards.items():
            self._notices.record_events(shard, cursors.get(shard), shard_events)

    def _probe_zone(self, sentinel: str) -> None:
        """A sentinel that has already failed says nothing new about its zone."""
        if not self._router.health.has_failed(sentinel):
            for name in next((names for names in self._names_by_zone.values() if sentinel in names), []):
                self._router.start_probe(name)

    def _probe_previous_leaders(self, name: str, terms: dict[str, int]) -> None:
        for group in terms:
            if (leader := self._leaders.get_leader(group)) is not None and leader != name:
                self._router.start_probe(leader)

    def _compute_wait_seconds(self) -> float:
        """The polls of all gateways end together, so that they share a wake-up at both ends."""
        interval_seconds = BATCH_INTERVAL_SECONDS / (2 if self._notices.has_idle_watcher else 1)
        while interval_seconds < min(_MAX_PROMPT_WAIT_SECONDS, self._registry_count / _MAX_POLLS_PER_SECOND):
            interval_seconds *= 2
        unix_time = self._router.runtime.get_unix_time()
        return compute_batch_delay(unix_time - _BATCH_OFFSET_SECONDS, interval_seconds)

    def _compute_quiet_wait_seconds(self) -> float:
        """A gateway's quiet polls end together, with one round of the prompt ones."""
        offset_seconds = (
            _BATCH_OFFSET_SECONDS + self._node_hash * _MAX_PROMPT_WAIT_SECONDS % QUIET_POLL_SECONDS
        )
        return compute_batch_delay(self._router.runtime.get_unix_time() - offset_seconds, QUIET_POLL_SECONDS)
