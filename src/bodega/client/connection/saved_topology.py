"""Remembers the cluster's addresses, since every machine that the credentials name may be replaced."""

import contextlib
import logging
from pathlib import Path

import msgspec

from bodega.client.state_directory import list_slot_directories
from bodega.protocol.config import Credentials
from bodega.protocol.errors import BodegaError
from bodega.protocol.topology import ProcessRole, Topology
from bodega.runtime.checked_file import read_checked_file, write_checked_file
from bodega.runtime.tasks import run_blocking
from bodega.transport.router import Router

logger = logging.getLogger(__name__)

_FILE_NAME = "topology"
_FORMAT_VERSION = 1


class _SavedTopology(msgspec.Struct):
    run_id: str
    topology: Topology


def add_saved_addresses(credentials: Credentials, state_root: Path) -> Credentials:
    """The topology keeps its version, so that the cluster's own replaces it even after a restore."""
    topology, processes = credentials.topology, dict(credentials.topology.processes)
    for directory in list_slot_directories(state_root):
        with contextlib.suppress(BodegaError, OSError):
            saved = read_checked_file(directory / _FILE_NAME, _SavedTopology, _FORMAT_VERSION)
            if saved.run_id == credentials.manifest.run_id and saved.topology.version > topology.version:
                processes |= {
                    name: process
                    for name, process in saved.topology.processes.items()
                    if process.role in (ProcessRole.GATEWAY, ProcessRole.KEY_SERVICE)
                }
    return msgspec.structs.replace(
        credentials, topology=msgspec.structs.replace(topology, processes=processes)
    )


async def save_topology_changes(router: Router, credentials: Credentials, directory: Path) -> None:
    """Run until cancelled. `directory` is the caller's slot of the state directory."""
    version = credentials.topology.version
    router.schedule_topology_refresh()  # A short run gets no poll's reply, which would announce a change.
    while True:
        await router.topology_changed.wait_until(lambda: router.topology.version > version)  # noqa: B023
        version = router.topology.version
        await save_topology(router, credentials, directory)


async def save_topology(router: Router, credentials: Credentials, directory: Path) -> None:
    saved = _SavedTopology(credentials.manifest.run_id, router.topology)
    try:
        await run_blocking(
            write_checked_file, router.runtime.disk, directory / _FILE_NAME, saved, _FORMAT_VERSION
        )
    except OSError as error:
        logger.warning("cannot save the cluster's addresses, so run `bodega refresh`: %s", error)
