"""What the roles of one machine share. Machines coordinate only by reading the cluster's state."""

import asyncio
import contextlib
import logging
import sys
import time
from collections.abc import Callable

from benchmarks.full_size.plan import RunDirectory
from benchmarks.full_size.results import MachineResult
from bodega.protocol.errors import BodegaError, RetryableError
from bodega.protocol.ledger_messages import WatchControlState
from bodega.protocol.process_messages import GetProcessStatus
from bodega.protocol.request import Request, ResponseT
from bodega.protocol.topology import ControlState
from bodega.protocol.versions import RELEASE
from bodega.transport.router import Router

logger = logging.getLogger(__name__)

POLL_SECONDS = 0.5
CALL_TIMEOUT_SECONDS = 5.0
STEP_TIMEOUT_SECONDS = 300


class Context:
    def __init__(self, run: RunDirectory, router: Router, result: MachineResult) -> None:
        self.run, self.plan, self.cluster = run, run.plan, run.cluster
        self.router = router  # The operator's.
        self.result = result

    def start_phase(self, name: str) -> None:
        logger.info("phase %s", name)
        self.result.phase_times.setdefault(name, time.time())

    async def run_phase(self, name: str) -> None:
        self.start_phase(name)
        await asyncio.sleep(self.plan.phase_seconds)

    async def run_command(self, *arguments: object, is_required: bool = True) -> None:
        """Run a `bodega` command. Its failure fails the run, and ends it if `is_required`."""
        words, start_time = list(map(str, arguments)), time.monotonic()
        process = await asyncio.create_subprocess_exec(
            sys.executable,
            "-P",
            "-m",
            "bodega",
            *words,
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.STDOUT,
        )
        try:
            output, _ = await process.communicate()
        finally:
            with contextlib.suppress(ProcessLookupError):
                process.kill()
        message = f"`bodega {' '.join(words)}` exited with {process.returncode}"
        logger.info("%s after %.1f s", message, time.monotonic() - start_time)
        if process.returncode:
            logger.error("%s", message := f"{message}: {output.decode()}")
            if is_required:
                raise BodegaError(message)
            self.result.errors.append(message)

    async def wait_until_healthy(self) -> None:
        await self.run_command(
            "status", self.cluster.path, "--wait-until-healthy", STEP_TIMEOUT_SECONDS, is_required=False
        )

    async def wait_for_response(
        self,
        request: Request[ResponseT],
        predicate: Callable[[ResponseT], object],
        process_name: str | None = None,
    ) -> None:
        """Poll `process_name`, or else the leader of the request's group."""
        while True:
            with contextlib.suppress(RetryableError):
                if process_name:
                    response = await self.router.call_process(process_name, request, CALL_TIMEOUT_SECONDS)
                else:
                    response = await self.router.call_leader(request, CALL_TIMEOUT_SECONDS)
                if predicate(response):
                    return
            await asyncio.sleep(POLL_SECONDS)

    async def wait_for_control_state(self, predicate: Callable[[ControlState], object]) -> None:
        """Use long polls, which add no load to the ledger."""
        digest = -1
        while True:
            with contextlib.suppress(RetryableError):
                request = WatchControlState(digest, CALL_TIMEOUT_SECONDS)
                if control := await self.router.call_leader(request, 2 * CALL_TIMEOUT_SECONDS):
                    if predicate(control):
                        return
                    digest = control.digest
            await asyncio.sleep(POLL_SECONDS)

    async def wait_until_paused(self) -> None:
        await self.wait_for_control_state(lambda control: control.is_paused)

    async def wait_until_upgraded(self, node: str) -> None:
        for name, process in self.router.topology.processes.items():
            if process.node == node:
                await self.wait_for_response(
                    GetProcessStatus(), lambda status: status.release == RELEASE, name
                )
