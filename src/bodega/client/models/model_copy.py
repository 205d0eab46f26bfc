"""A member's copy of one model version. A large one is in a file, so only the trainer's arrays use memory."""

import asyncio
import functools
import logging
import mmap
import tempfile
import weakref
from collections.abc import Callable
from pathlib import Path
from typing import Any

import msgspec
import numpy.typing as npt

from bodega.client.models.anchor_cache import AnchorCache
from bodega.client.models.file_pool import ModelFile, ModelFilePool
from bodega.codec.deltas import has_large_outliers
from bodega.protocol.encodings import is_encoded
from bodega.protocol.errors import InputError, NotFoundError
from bodega.protocol.ledger_messages import GetAggregationState, GetModelVersion, ModelVersion
from bodega.protocol.limits import MAX_WAIT_SECONDS
from bodega.protocol.manifest import Encoding, TensorSpec
from bodega.protocol.tensors import Tensors, decode_tensors, parse_header, view_tensors
from bodega.runtime.disk import Disk
from bodega.transport.router import Router
from bodega.transport.tensors import download_model, download_model_file

logger = logging.getLogger(__name__)

# Up to this size, a model or an update is simply copied. A mapping costs a file descriptor while it is used.
MAX_COPIED_BYTES = 16 * 2**20

_POLL_SECONDS = 3.0
_WARNING_INTERVAL_SECONDS = 30.0
_MIN_RETRY_SECONDS = 0.02
_MAX_RETRY_SECONDS = 5.0


class Model:
    def __init__(self, published: ModelVersion, data: memoryview, file: ModelFile | None = None) -> None:
        self.version = published.version
        self.last_update_number = published.last_update_number
        self.has_anchor = published.anchor is not None
        self.data = data  # In the safetensors format; not to be changed.
        self._header = parse_header(data, len(data))
        self.schema = {
            name: TensorSpec(entry.dtype, entry.shape) for name, entry in self._header.entries.items()
        }
        self._file = file
        self._created_arrays: list[dict[str, weakref.ref[npt.NDArray[Any]]]] = []  # One item per call.

    @functools.cached_property
    def tensors(self) -> Tensors:
        """Views of `data`; not to be changed."""
        return view_tensors(self.data, self._header)

    @functools.cached_property
    def quantizable_schema(self) -> dict[str, TensorSpec]:
        """`schema` without the tensors whose deltas must be exact. The first access reads all weights."""
        return {
            name: spec
            for name, spec in self.schema.items()
            if is_encoded(spec, Encoding.ROTATED2) and not has_large_outliers(self.tensors[name])
        }

    def create_arrays(self) -> Tensors:
        """Return new writable arrays. Those of a file get their own memory page by page, when written."""
        if self._file is None:
            arrays = decode_tensors(self.data, self._header)
        else:
            arrays = view_tensors(self._file.create_mapping(mmap.ACCESS_COPY), self._header)
        self._created_arrays = [
            *(part for part in self._created_arrays if any(item() is not None for item in part.values())),
            {name: weakref.ref(array) for name, array in arrays.items()},
        ]
        return arrays

    def list_created_arrays(self, name: str) -> list[npt.NDArray[Any]]:
        """Return those of tensor `name` that a trainer still has."""
        return [array for part in self._created_arrays if (array := part[name]()) is not None]


async def wait_for_base_version(
    router: Router, is_stopping: Callable[[], bool], slack_seconds: float = 0.0
) -> ModelVersion | None:
    """Return the newest version once the ledger lets a task start from it, or None after `is_stopping`."""
    loop = asyncio.get_running_loop()
    # The first request is no long poll, which would delay the retry after a lost message.
    if version := await router.call_leader(GetModelVersion(starts_task=True), slack_seconds=slack_seconds):
        return version
    request, warning_time = GetModelVersion(wait_seconds=_POLL_SECONDS, starts_task=True), loop.time()
    while (version := await router.call_leader(request)) is None:
        if is_stopping():
            break
        if loop.time() >= warning_time:
            warning_time = loop.time() + _WARNING_INTERVAL_SECONDS
            state = await router.call_leader(GetAggregationState())
            logger.warning(
                "the next task waits for the aggregator, which last made progress %.0f s ago: %s",
                state.idle_seconds,
                f"the model has only {state.aggregated_count} of the {state.accepted_count} accepted updates"
                if state.model
                else "the initial model is not published",
            )
    return version


async def fetch_model(
    router: Router,
    directory: Path | None,
    min_update_number: int = 0,
    cached_model: Model | None = None,
    is_exact: bool = False,
) -> Model:
    """Return the newest version, after waiting up to MAX_WAIT_SECONDS for one with `min_update_number`."""
    while (newest := await router.call_leader(GetModelVersion(min_update_number, MAX_WAIT_SECONDS))) is None:
        logger.warning("waiting for the aggregator to publish the initial model")
    return await fetch_version(router, directory, newest, cached_model, is_exact)


async def fetch_version(
    router: Router,
    directory: Path | None,
    newest: ModelVersion,
    cached_model: Model | None = None,
    is_exact: bool = False,
    anchors: AnchorCache | None = None,
    files: ModelFilePool | None = None,
    is_in_memory: bool = False,
) -> Model:
    """Return version `newest` or a later one.

    Outages are retried for ever. A large model is written to an unlinked file in `directory`, unless
    `is_in_memory`. Without `is_exact`, the values are those that tasks start from: rounded, or decoded
    from a difference.
    """
    anchors, files = anchors or AnchorCache(router, None), files or ModelFilePool(directory)
    missing_version, is_substituted = None, False
    retry_seconds = _MIN_RETRY_SECONDS
    while True:
        if cached_model is not None and cached_model.version >= newest.version:
            return cached_model
        if newest.version == missing_version:
            logger.warning("no store has model version %d; retrying", newest.version)
            await asyncio.sleep(retry_seconds)
            retry_seconds = min(2 * retry_seconds, _MAX_RETRY_SECONDS)
        # The exact weights substitute for a lost anchor, step or difference.
        is_substituted = (
            newest.anchor is not None and newest.version == missing_version and not is_substituted
        )
        try:
            return await _download_version(
                router,
                newest,
                directory,
                is_exact or is_substituted,
                anchors,
                None if is_in_memory else files,
            )
        except NotFoundError as error:  # Collected after a newer version was published.
            if missing_version not in (None, newest.version):
                logger.warning("the model's download starts again with a newer version: %s", error)
            missing_version = newest.version
            later_version = await router.call_leader(GetModelVersion())
            newest = later_version or newest


async def _download_version(
    router: Router,
    version: ModelVersion,
    directory: Path | None,
    is_exact: bool,
    anchors: AnchorCache,
    files: ModelFilePool | None,
) -> Model:
    anchor = None if is_exact else version.anchor
    version = msgspec.structs.replace(version, anchor=anchor)  # For `Model.has_anchor`.
    byte_count = sum(part.byte_count for part in version.slices)
    if files is None or byte_count <= MAX_COPIED_BYTES:
        if anchor is None:
            return Model(version, await download_model(router, version, is_exact))
        data = memoryview(bytearray(byte_count))

        def write_bytes(piece: memoryview, offset: int) -> None:
            data[offset : offset + len(piece)] = piece

        await anchors.copy_version(version, anchor, write_bytes)
        return Model(version, data)
    try:
        file = files.acquire_file()
        if anchor is None:
            await download_model_file(router, version, file.descriptor, is_exact)
        else:
            await anchors.copy_version(version, anchor, functools.partial(Disk().write_at, file.descriptor))
        return Model(version, memoryview(file.create_mapping(mmap.ACCESS_READ)), file)
    except OSError as error:
        location = directory or tempfile.gettempdir()
        raise InputError(f"cannot keep model version {version.version} in {location}: {error}") from error
