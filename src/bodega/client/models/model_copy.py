"""Downloads one model version. A large one stays in files, so only the trainer's arrays use memory."""

import asyncio
import contextlib
import logging
import mmap
import tempfile
from collections.abc import Callable
from pathlib import Path

import msgspec

from bodega.client.models.anchor_cache import AnchorCache
from bodega.client.models.disk_space import MAX_COPIED_BYTES
from bodega.client.models.file_pool import ModelFilePool
from bodega.client.models.model import EncodedModel, Model
from bodega.protocol.errors import InputError, NotFoundError
from bodega.protocol.ledger_messages import GetAggregationState, GetModelVersion, ModelVersion
from bodega.protocol.limits import MAX_WAIT_SECONDS
from bodega.runtime.tasks import run_blocking
from bodega.transport.router import Router
from bodega.transport.tensors import download_model, download_model_file

logger = logging.getLogger(__name__)

_POLL_SECONDS = 3.0
_WARNING_INTERVAL_SECONDS = 30.0
_MIN_RETRY_SECONDS = 0.02
_MAX_RETRY_SECONDS = 5.0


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

    Outages are retried for ever. A large model is kept in `directory`, unless `is_in_memory`. Without
    `is_exact`, the values are those that tasks start from: rounded, or decoded from a difference.
    """
    anchors, files = anchors or AnchorCache(router, None), files or ModelFilePool(directory)
    missing_version, is_substituted = None, False
    retry_seconds = _MIN_RETRY_SECONDS
    while True:
        if (
            cached_model is not None
            and cached_model.version >= newest.version
            and not cached_model.is_damaged
        ):
            return cached_model
        if newest.version == missing_version:
            logger.warning("no store has model version %d; retrying", newest.version)
            await asyncio.sleep(retry_seconds)
            retry_seconds = min(2 * retry_seconds, _MAX_RETRY_SECONDS)
        # The exact weights substitute for a lost anchor, step or difference.
        is_substituted = (
            newest.anchor is not None and newest.version == missing_version and not is_substituted
        )
        if newest.is_logged and (is_exact or is_substituted):
            newest = await _wait_for_checkpoint(router, newest.last_update_number)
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


async def _wait_for_checkpoint(router: Router, update_number: int) -> ModelVersion:
    request = GetModelVersion(update_number, MAX_WAIT_SECONDS, is_checkpoint=True)
    while not (version := await router.call_leader(request)) or version.last_update_number < update_number:
        logger.warning("waiting for the aggregator to store the exact weights with update %d", update_number)
    return version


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
    is_small = byte_count <= MAX_COPIED_BYTES
    try:
        if anchor is not None:
            encoded = await anchors.download_version(version, anchor, is_in_memory=is_small or files is None)

            def open_model() -> Model:
                model = EncodedModel(version, encoded, directory, anchors.weight_buffers)
                if not is_small:
                    return model
                with contextlib.closing(encoded):
                    return Model(version, model.data)

            return await run_blocking(open_model)
        if is_small or files is None:
            return Model(version, await download_model(router, version, is_exact))
        file = files.acquire_file()
        await download_model_file(router, version, file.descriptor, is_exact)
        return Model(version, memoryview(file.create_mapping(mmap.ACCESS_READ)), file)
    except OSError as error:
        location = directory or tempfile.gettempdir()
        raise InputError(f"cannot keep model version {version.version} in {location}: {error}") from error
