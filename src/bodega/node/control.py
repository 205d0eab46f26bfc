"""Follows the topology and the revoked members from the ledger, and remembers them across restarts."""

import asyncio
import logging
from collections.abc import Callable
from pathlib import Path

from bodega.protocol.errors import BodegaError, CorruptionError
from bodega.protocol.ledger_messages import WatchControlState
from bodega.protocol.topology import ControlState, Topology
from bodega.runtime.checked_file import read_checked_file, write_checked_file
from bodega.transport.router import Router

logger = logging.getLogger(__name__)

CONTROL_FORMAT_VERSION = 1
_POLL_SECONDS = 3.0
_RETRY_SECONDS = 1.0


def load_control_state(path: Path, configured_topology: Topology) -> ControlState:
    try:
        saved = read_checked_file(path, ControlState, CONTROL_FORMAT_VERSION)
    except (FileNotFoundError, CorruptionError):
        return ControlState(configured_topology)
    topology = max(saved.topology, configured_topology, key=lambda candidate: candidate.version)
    return ControlState(topology, saved.revoked_members)


async def follow_control_state(
    router: Router, path: Path, apply_state: Callable[[ControlState], None]
) -> None:
    known_version = -1  # The saved state may combine two sources, so its version proves nothing.
    while True:
        try:
            state = await router.call_leader(WatchControlState(known_version, _POLL_SECONDS))
            if state is not None and state.topology.version >= router.topology.version:
                apply_state(state)
                await asyncio.to_thread(
                    write_checked_file, router.runtime.disk, path, state, CONTROL_FORMAT_VERSION
                )
            if state is not None:
                known_version = state.version
        except (BodegaError, OSError) as error:
            logger.warning("cannot follow the control state: %s", error)
            await asyncio.sleep(_RETRY_SECONDS)
