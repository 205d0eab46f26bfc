"""Installed in each process of a simulation: drops blocked traffic and records clients' calls."""

import asyncio
import os
import time
import uuid
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, cast

import msgspec

from bodega.protocol.ledger_messages import AcceptUpdate
from bodega.protocol.request import Request
from bodega.protocol.topology import ProcessInfo
from bodega.runtime.environment import Runtime
from bodega.runtime.network import Listener, Network, ProtocolFactory
from bodega.simulation.history.calls import CallRecorder
from bodega.simulation.processes.fault_table import FaultTable
from bodega.simulation.processes.startup import build_hook_environment

CALLS_SUFFIX = ".calls"
_PARTICIPANT_VARIABLE = "BODEGA_SIMULATION_PARTICIPANT"
_LINK_POLL_SECONDS = 0.05


class Participant(msgspec.Struct):
    directory: str  # Holds the fault table and the recordings.
    name: str  # As in its certificate.
    is_client: bool = False

    def build_environment(self) -> dict[str, str]:
        return {
            **build_hook_environment(Path(self.directory), f"{__name__}:{install_hook.__name__}"),
            _PARTICIPANT_VARIABLE: msgspec.json.encode(self).decode(),
        }

    def create_recording_path(self, suffix: str) -> Path:
        return Path(self.directory) / f"{self.name}.{uuid.uuid4().hex}{suffix}"


def read_participant() -> Participant:
    return msgspec.json.decode(os.environ[_PARTICIPANT_VARIABLE], type=Participant)


def install_hook(runtime: Runtime) -> None:
    participant = read_participant()
    table = FaultTable(Path(participant.directory))
    runtime.network = _FaultyNetwork(runtime.network, lambda peer: table.is_blocked(participant.name, peer))
    if not participant.is_client:
        return
    recorder = CallRecorder(participant.create_recording_path(CALLS_SUFFIX), participant.name, time.monotonic)

    def observe_call(request: Request[Any]) -> Callable[[object], None]:
        record_outcome = recorder(request)
        if not isinstance(request, AcceptUpdate):
            return record_outcome
        # An update is in flight both before the ledger gets it and before the client reads the verdict.
        if runtime.random.random() < 0.5:
            table.hold_if_requested(participant.name, "update_in_flight")

        def record_verdict(outcome: object) -> None:
            table.hold_if_requested(participant.name, "update_in_flight")
            record_outcome(outcome)

        return record_verdict

    runtime.observe_call = observe_call


class _FaultyNetwork:
    def __init__(self, network: Network, is_blocked: Callable[[str], bool]) -> None:
        self._network = network
        self._is_blocked = is_blocked

    def __getattr__(self, name: str) -> Any:
        return getattr(self._network, name)

    async def connect(self, process: ProcessInfo, protocol_factory: ProtocolFactory) -> None:
        while self._is_blocked(process.node):
            await asyncio.sleep(_LINK_POLL_SECONDS)
        await self._network.connect(process, lambda: self._wrap_protocol(protocol_factory()))

    async def listen(self, address: str, protocol_factory: ProtocolFactory) -> Listener:
        return await self._network.listen(address, lambda: self._wrap_protocol(protocol_factory()))

    def _wrap_protocol(self, protocol: asyncio.Protocol) -> asyncio.Protocol:
        make_connection = protocol.connection_made

        def wrap_transport(transport: asyncio.BaseTransport) -> None:
            peer_name = self._network.get_peer(transport).name
            faulty = _FaultyTransport(cast(asyncio.Transport, transport), lambda: self._is_blocked(peer_name))
            make_connection(cast(asyncio.Transport, faulty))

        protocol.connection_made = wrap_transport  # type: ignore[method-assign]
        return protocol


class _FaultyTransport:
    """Drops frames while its link is blocked. TCP never resumes after a gap, so it then resets."""

    def __init__(self, transport: asyncio.Transport, is_blocked: Callable[[], bool]) -> None:
        self._transport = transport
        self._is_blocked = is_blocked
        self._has_gap = False

    def __getattr__(self, name: str) -> Any:
        return getattr(self._transport, name)

    def writelines(self, frames: Iterable[Any]) -> None:
        for frame in frames:
            self.write(frame)

    def write(self, frame: bytes) -> None:
        if self._has_gap:
            return
        if self._is_blocked():
            self._has_gap = True
            self._reset_when_healed()
        else:
            self._transport.write(frame)

    def _reset_when_healed(self) -> None:
        if self._is_blocked() and not self._transport.is_closing():
            asyncio.get_running_loop().call_later(_LINK_POLL_SECONDS, self._reset_when_healed)
        else:
            self._transport.abort()
