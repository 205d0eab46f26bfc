"""A process's TLS identity: that of its configuration, with the newest certificate for its key.

Each process renews by itself and keeps the result in a file of its own, so no process writes node.toml.
"""

import asyncio
import contextlib
from pathlib import Path

import msgspec

from bodega.protocol.config import NodeConfig
from bodega.protocol.errors import CorruptionError
from bodega.protocol.identity import TlsIdentity
from bodega.runtime.checked_file import read_checked_file, write_checked_file
from bodega.runtime.disk import Disk
from bodega.transport.certificates import is_renewal
from bodega.transport.tls import bind_to_run

_FORMAT_VERSION = 1


def read_identity(node_directory: Path, process_name: str, config: NodeConfig) -> TlsIdentity:
    identity = bind_to_run(config)
    with contextlib.suppress(OSError, CorruptionError):
        certificate = read_checked_file(_get_path(node_directory, process_name), str, _FORMAT_VERSION)
        if is_renewal(certificate, identity.certificate):
            return msgspec.structs.replace(identity, certificate=certificate)
    return identity


async def save_certificate(node_directory: Path, process_name: str, certificate: str) -> None:
    path = _get_path(node_directory, process_name)
    await asyncio.to_thread(write_checked_file, Disk(), path, certificate, _FORMAT_VERSION)


def _get_path(node_directory: Path, process_name: str) -> Path:
    """It is outside of data/, because a node that has lost its data must still connect."""
    return node_directory / f"{process_name}.certificate"
