"""Keeps the reason why a process refused to start where `bodega status` finds it.

That is a file on the node, and for an operator on another machine the memory of the ledger's hosts.
"""

import asyncio
import contextlib
from pathlib import Path

from bodega.node.layout import get_refusal_path
from bodega.protocol.errors import AccessDeniedError
from bodega.protocol.identity import Peer
from bodega.protocol.run.run_parameters import MAX_REFUSAL_LENGTH, ReportStartRefusal
from bodega.protocol.topology import LEDGER_GROUP
from bodega.transport.router import Router

_TIMEOUT_SECONDS = 1.0


class ReportedRefusals:
    def __init__(self, router: Router) -> None:
        self.messages: dict[str, str] = {}  # By process name.
        self._router = router

    async def record_refusal(self, peer: Peer, request: ReportStartRefusal) -> None:
        process = self._router.topology.processes.get(request.process_name)
        if process is None or process.node != peer.name:
            raise AccessDeniedError(f"node {peer.name} has no process named {request.process_name[:80]!r}")
        if request.message:
            self.messages[process.name] = "".join(filter(str.isprintable, request.message))
        else:
            self.messages.pop(process.name, None)


def read_refusal(node_directory: Path, process_name: str) -> str:
    with contextlib.suppress(OSError):
        return get_refusal_path(node_directory, process_name).read_text(errors="replace")
    return ""


async def publish_refusal(router: Router, node_directory: Path, process_name: str, message: str) -> None:
    with contextlib.suppress(OSError):
        get_refusal_path(node_directory, process_name).write_text(message)
    await _send_report(router, ReportStartRefusal(process_name, message[:MAX_REFUSAL_LENGTH]))


async def clear_refusal(router: Router, node_directory: Path, process_name: str) -> None:
    with contextlib.suppress(OSError):
        get_refusal_path(node_directory, process_name).unlink()
        await _send_report(router, ReportStartRefusal(process_name, ""))


async def _send_report(router: Router, request: ReportStartRefusal) -> None:
    names = router.topology.get_group_hosts(LEDGER_GROUP)
    calls = (router.call_process(name, request, _TIMEOUT_SECONDS) for name in names)
    await asyncio.gather(*calls, return_exceptions=True)
