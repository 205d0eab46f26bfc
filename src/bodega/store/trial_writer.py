"""The writes with which a trial measures a store's disk (node/trial.py)."""

import asyncio
import tempfile

from bodega.protocol.errors import RequestRefusedError
from bodega.protocol.health_messages import TRIAL_WRITE_BYTES, WriteBytes
from bodega.protocol.identity import Peer
from bodega.store.direct_io import DirectWriter
from bodega.transport.service import ServiceContext

_PART_COUNT = 8  # So a limit on the operations per second shows too.


class TrialWriter:
    def __init__(self, context: ServiceContext) -> None:
        self._context = context
        self._write: asyncio.Future[None] | None = None

    async def write_bytes(self, _peer: Peer, _request: WriteBytes) -> None:
        """Concurrent requests share one write, so that a hung disk occupies only one thread."""
        if self._write is None or self._write.done():
            self._write = asyncio.get_running_loop().run_in_executor(None, self._write_file)
        try:
            await asyncio.shield(self._write)
        except OSError as error:
            raise RequestRefusedError(f"{self._context.process_name} cannot write: {error}") from None

    def _write_file(self) -> None:
        disk, part = self._context.runtime.disk, memoryview(bytes(TRIAL_WRITE_BYTES // _PART_COUNT))
        with tempfile.TemporaryFile(dir=self._context.data_directory, buffering=0) as file:
            parts = dict.fromkeys(range(0, TRIAL_WRITE_BYTES, len(part)), part)
            DirectWriter(disk).write_parts(file.fileno(), parts)
            disk.sync_file(file.fileno())
