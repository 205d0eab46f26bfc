"""Follows the topology and the revoked members from the ledger, and remembers them across restarts."""

import asyncio
import contextlib
import logging
from collections.abc import Callable
from pathlib import Path

import msgspec

from bodega.protocol.errors import BodegaError, CorruptionError
from bodega.protocol.ledger_messages import WatchControlState
from bodega.protocol.relay_messages import RelayLedgerRequest
from bodega.protocol.topology import LEDGER_GROUP, ControlState, Topology
from bodega.runtime.checked_file import read_checked_file, write_checked_file
from bodega.transport.router import Router

logger = logging.getLogger(__name__)

CONTROL_FORMAT_VERSION = 1
_POLL_SECONDS = 3.0
_RETRY_SECONDS = 1.0


class SavedControlState(ControlState, frozen=True):
    run_id: str = ""  # Empty unless the node's configuration has `requires_run_id`.


def load_control_state(path: Path, configured_topology: Topology, run_id: str = "") -> ControlState:
    """The saved topology counts only if it is from `run_id`. Revocations count in every run."""
    try:
        saved = read_checked_file(path, SavedControlState, CONTROL_FORMAT_VERSION)
    except (FileNotFoundError, CorruptionError):
        return ControlState(configured_topology)
    is_current = saved.run_id == run_id and saved.topology.version >= configured_topology.version
    return ControlState(saved.topology if is_current else configured_topology, saved.revoked_members)


async def follow_control_state(
    router: Router, path: Path, run_id: str, apply_state: Callable[[ControlState], None]
) -> None:
    """A restored ledger lacks the later revocations, so the file keeps all that this process has seen."""
    revoked_members = set(load_control_state(path, router.topology).revoked_members)
    has_unsaved_state = asyncio.Event()
    known_digest = -1

    async def save_states() -> None:
        """Runs apart from the polls, so that a hung disk delays no revocation."""
        while True:
            await has_unsaved_state.wait()
            has_unsaved_state.clear()
            saved = SavedControlState(router.topology, sorted(revoked_members), run_id)
            try:
                await asyncio.to_thread(
                    write_checked_file, router.runtime.disk, path, saved, CONTROL_FORMAT_VERSION
                )
            except OSError as error:
                logger.warning("cannot save the control state: %s", error)
                has_unsaved_state.set()
                await asyncio.sleep(_RETRY_SECONDS)

    def adopt_state(state: ControlState | None) -> None:
        nonlocal known_digest
        if state is not None:
            apply_state(state)
            revoked_members.update(state.revoked_members)
            has_unsaved_state.set()
            known_digest = state.digest

    def list_failed_replicas() -> list[str]:
        return list(filter(router.health.has_failed, router.topology.get_group_hosts(LEDGER_GROUP)))

    async def poll_followers() -> None:
        """A follower relays the request if its leader is among the failed replicas."""
        while True:
            await router.health.changed.wait_until(list_failed_replicas)
            await asyncio.sleep(_POLL_SECONDS)
            for name in router.topology.replicas[LEDGER_GROUP]:
                if (failed_replicas := list_failed_replicas()) and name not in failed_replicas:
                    request = RelayLedgerRequest(WatchControlState(known_digest), failed_replicas)
                    with contextlib.suppress(BodegaError, OSError):
                        response = await router.call_process(name, request, _RETRY_SECONDS)
                        adopt_state(msgspec.msgpack.decode(response, type=ControlState | None))
                        break

    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(save_states())
        tasks.create_task(poll_followers())
        while True:
            try:
                adopt_state(await router.call_leader(WatchControlState(known_digest, _POLL_SECONDS)))
            except (BodegaError, OSError) as error:
                logger.warning("cannot follow the control state: %s", error)
                await asyncio.sleep(_RETRY_SECONDS)
