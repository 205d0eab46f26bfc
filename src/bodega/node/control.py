"""Follows the ledger's control state, and remembers it across restarts."""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Collection
from pathlib import Path

import msgspec
from msgspec.structs import asdict, replace

from bodega.protocol.errors import BodegaError, CorruptionError
from bodega.protocol.ledger_messages import WatchControlState
from bodega.protocol.relay_messages import RelayLedgerRequest
from bodega.protocol.topology import LEDGER_GROUP, ControlState, ProcessRole, Topology
from bodega.protocol.versions import (
    CLUSTER_VERSION_4,
    CLUSTER_VERSION_5,
    LATEST_CLUSTER_VERSION,
    create_unfinalized_error,
)
from bodega.raft.errors import is_damage_error
from bodega.runtime.checked_file import read_checked_file, write_checked_file
from bodega.runtime.disk import Disk
from bodega.runtime.waiting import ChangeSignal
from bodega.transport.router import Router

logger = logging.getLogger(__name__)

# A file's format version is its pinned cluster version. Every process reads the file before it serves, so a
# release that lacks that version exits with FormatVersionError.
OLDEST_CONTROL_FORMAT_VERSION = 1
_POLL_SECONDS = 3.0
_RETRY_SECONDS = 1.0
_MAX_RELAY_COUNT = 4  # Per poll.


class SavedControlState(ControlState, frozen=True):
    run_id: str = ""  # Empty unless the node's configuration has `requires_run_id`.
    pinned_version: int = CLUSTER_VERSION_4  # At least `cluster_version`. See PinClusterVersion.


def load_control_state(
    path: Path, configured_topology: Topology, run_id: str = "", initial_limits: dict[str, int] | None = None
) -> SavedControlState:
    """The saved state counts only if it is from `run_id`, except that revocations count in every run."""
    initial = SavedControlState(configured_topology, [], run_id, limits=initial_limits or {})
    try:
        saved = read_checked_file(
            path, SavedControlState, LATEST_CLUSTER_VERSION, OLDEST_CONTROL_FORMAT_VERSION
        )
    except (OSError, CorruptionError) as error:
        if not isinstance(error, FileNotFoundError) and not is_damage_error(error):
            raise
        return initial
    if saved.run_id != run_id:
        return replace(initial, revoked_members=saved.revoked_members)
    is_current = saved.topology.version >= configured_topology.version
    return saved if is_current else replace(saved, topology=configured_topology)


def save_control_state(disk: Disk, path: Path, state: SavedControlState) -> None:
    write_checked_file(disk, path, state, state.pinned_version)


class ControlFollower:
    """Passes each new control state to `apply_state`, and saves it in `path`, which holds `saved`."""

    def __init__(
        self,
        router: Router,
        path: Path,
        saved: SavedControlState,
        apply_state: Callable[[ControlState], None],
    ) -> None:
        self._router = router
        self._path = path
        self._apply_state = apply_state
        self._state = self._saved_state = saved
        self._changed = ChangeSignal()  # Notified when either of those two is replaced.
        self._known_digest = -1

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._save_states())
            tasks.create_task(self._poll_followers())
            while True:
                try:
                    request = WatchControlState(self._known_digest, _POLL_SECONDS)
                    state = await self._router.call_leader(request)
                except (BodegaError, OSError) as error:
                    logger.warning("cannot follow the control state: %s", error)
                    await asyncio.sleep(_RETRY_SECONDS)
                else:
                    self._adopt_state(state)

    async def pin_version(self, version: int) -> None:
        """Return once the file durably keeps a release without cluster version `version` from starting."""
        self._state = replace(self._state, pinned_version=max(self._state.pinned_version, version))
        self._changed.notify_waiters()
        await self._changed.wait_until(lambda: self._saved_state.pinned_version >= version)

    async def save_revocations(self, revocation_ids: Collection[int]) -> None:
        """Return once the file has `revocation_ids`, which the ledger may lack."""
        all_ids = {*self._state.revoked_members, *revocation_ids}
        self._state = replace(self._state, revoked_members=sorted(all_ids))
        self._changed.notify_waiters()
        await self._changed.wait_until(lambda: all_ids.issubset(self._saved_state.revoked_members))

    def _adopt_state(self, state: ControlState | None) -> None:
        """A restored ledger lacks the later revocations, so the file keeps all that this process has seen."""
        if state is None:
            return
        self._known_digest = state.digest
        if state.cluster_version < self._state.cluster_version:  # A deposed leader may answer a long poll.
            state = replace(state, cluster_version=self._state.cluster_version)
        if state.cluster_version < CLUSTER_VERSION_5:  # An earlier release leads the ledger.
            raise create_unfinalized_error()
        self._apply_state(state)
        self._state = replace(
            SavedControlState(**asdict(state)),
            topology=self._router.topology,
            revoked_members=sorted({*self._state.revoked_members, *state.revoked_members}),
            run_id=self._state.run_id,
            pinned_version=max(self._state.pinned_version, state.cluster_version),
        )
        self._changed.notify_waiters()

    async def _save_states(self) -> None:
        """Runs apart from the polls, so that a hung disk delays no revocation."""
        disk = self._router.runtime.disk
        while True:
            await self._changed.wait_until(lambda: self._state is not self._saved_state)
            state = self._state
            try:
                await asyncio.to_thread(save_control_state, disk, self._path, state)
            except OSError as error:
                logger.warning("cannot save the control state: %s", error)
                await asyncio.sleep(_RETRY_SECONDS)
            else:
                self._saved_state = state
                self._changed.notify_waiters()

    def _list_failed_replicas(self) -> list[str]:
        router = self._router
        return list(filter(router.health.has_failed, router.topology.get_group_hosts(LEDGER_GROUP)))

    def _list_relays(self) -> list[str]:
        """Other registries relay only for a process that reaches no majority of the ledger's voters."""
        router = self._router
        voters = router.topology.replicas[LEDGER_GROUP]
        if 2 * sum(map(router.health.has_failed, voters)) < len(voters):
            return list(voters)
        names = router.topology.get_process_names(ProcessRole.REGISTRY)
        others = router.health.rank_peers([name for name in names if name not in voters])
        return [*voters, *others[:_MAX_RELAY_COUNT]]

    async def _poll_followers(self) -> None:
        """A follower relays the request if its leader is among the failed replicas."""
        router = self._router
        while True:
            await router.health.changed.wait_until(self._list_failed_replicas)
            await asyncio.sleep(_POLL_SECONDS)
            for name in self._list_relays():
                if (failed_replicas := self._list_failed_replicas()) and name not in failed_replicas:
                    request = RelayLedgerRequest(WatchControlState(self._known_digest), failed_replicas)
                    with contextlib.suppress(BodegaError, OSError):
                        response = await router.call_process(name, request, _RETRY_SECONDS)
                        self._adopt_state(msgspec.msgpack.decode(response, type=ControlState | None))
                        break
