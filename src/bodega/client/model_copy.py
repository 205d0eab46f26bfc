"""A member's copy of one model version. A large one is in a file, so only the trainer's arrays use memory."""

import asyncio
import contextlib
import logging
import mmap
import tempfile
import weakref
from pathlib import Path
from typing import IO

from bodega.protocol.errors import InputError, NotFoundError
from bodega.protocol.ledger_messages import GetModelVersion, ModelVersion
from bodega.protocol.limits import MAX_WAIT_SECONDS
from bodega.protocol.tensors import Tensors, decode_tensors, read_schema, view_tensors
from bodega.transport.router import Router
from bodega.transport.tensors import download_model, download_model_file

logger = logging.getLogger(__name__)

# Up to this size, a model or an update is simply copied. A mapping costs a file descriptor while it is used.
MAX_COPIED_BYTES = 16 * 2**20

_POLL_SECONDS = 5.0
_MIN_RETRY_SECONDS = 0.02
_MAX_RETRY_SECONDS = 5.0


class Model:
    def __init__(self, published: ModelVersion, data: memoryview, file: IO[bytes] | None = None) -> None:
        self.version = published.version
        self.last_update_number = published.last_update_number
        self.data = data  # In the safetensors format; not to be changed.
        self.schema = read_schema(data)
        self._file = file
        if file is not None:
            weakref.finalize(self, file.close)

    def create_arrays(self) -> Tensors:
        """Return new writable arrays. Those of a file get their own memory page by page, when written."""
        if self._file is None:
            return decode_tensors(self.data)
        return view_tensors(mmap.mmap(self._file.fileno(), 0, access=mmap.ACCESS_COPY))


async def fetch_model(
    router: Router,
    directory: Path | None,
    min_update_number: int = 0,
    cached_model: Model | None = None,
    slack_seconds: float = 0.0,
    is_exact: bool = False,
) -> Model:
    """Return the newest version, after waiting up to MAX_WAIT_SECONDS for one with `min_update_number`.

    Outages are retried for ever. A large model is written to an unlinked file in `directory`. Without
    `is_exact`, the values are rounded as the run's `download_encoding` says.
    """
    missing_version = None
    retry_seconds = _MIN_RETRY_SECONDS
    request = GetModelVersion(min_update_number, MAX_WAIT_SECONDS if min_update_number else 0.0)
    while True:
        newest = await router.call_leader(request, slack_seconds=slack_seconds)
        slack_seconds = 0.0
        while newest is None:
            newest = await router.call_leader(GetModelVersion(wait_seconds=_POLL_SECONDS))
            if newest is None:
                logger.warning("waiting for the aggregator to publish the initial model")
        if cached_model is not None and cached_model.version >= newest.version:
            return cached_model
        if newest.version == missing_version:
            logger.warning("no store has model version %d; retrying", newest.version)
            await asyncio.sleep(retry_seconds)
            retry_seconds = min(2 * retry_seconds, _MAX_RETRY_SECONDS)
        try:
            return await _download_version(router, newest, directory, is_exact)
        except NotFoundError:  # Collected after a newer version was published.
            missing_version, request = newest.version, GetModelVersion()


async def _download_version(
    router: Router, version: ModelVersion, directory: Path | None, is_exact: bool
) -> Model:
    if sum(part.byte_count for part in version.slices) <= MAX_COPIED_BYTES:
        return Model(version, await download_model(router, version, is_exact))
    try:
        with contextlib.ExitStack() as cleanup:
            file = cleanup.enter_context(tempfile.TemporaryFile(dir=directory))
            await download_model_file(router, version, file.fileno(), is_exact)
            model = Model(version, memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)), file)
            cleanup.pop_all()
    except OSError as error:
        location = directory or tempfile.gettempdir()
        raise InputError(f"cannot keep model version {version.version} in {location}: {error}") from error
    return model
