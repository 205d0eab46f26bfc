"""Downloads the model with every update accepted so far, for the operator or a member."""

import asyncio
import contextlib
import functools
import logging
import mmap
from collections.abc import Awaitable, Callable, Mapping
from pathlib import Path
from typing import TypeAlias, TypeVar

import msgspec

from bodega.client.models.model_files import (
    choose_output_file,
    create_export_metadata,
    write_exported_model,
)
from bodega.protocol.errors import (
    CorruptionError,
    InputError,
    NotFoundError,
    OutcomeUnknownError,
    RetryableError,
)
from bodega.protocol.ledger_messages import (
    AggregationState,
    GetAggregationState,
    GetModelVersion,
    ListModelVersions,
    ModelVersion,
)
from bodega.protocol.tensors import encode_metadata_prefix, insert_metadata_prefix, view_tensors
from bodega.protocol.timeouts import QUERY_TIMEOUT_SECONDS
from bodega.runtime.disk import Disk
from bodega.runtime.tasks import run_blocking
from bodega.runtime.temporary_files import open_output_file
from bodega.transport.router import Router
from bodega.transport.tensors import download_model_file

logger = logging.getLogger(__name__)

_STALL_TIMEOUT_SECONDS = 20.0
_DOWNLOAD_TIMEOUT_SECONDS = 120.0
_MIN_BYTES_PER_SECOND = 1e5  # Extends the timeout of a download.

ResultT = TypeVar("ResultT")
# Passes each part of a logged version's file to the last argument, with the offset.
CopyFunction: TypeAlias = Callable[[Router, ModelVersion, Callable[[memoryview, int], None]], Awaitable[None]]


class ExportedModel(msgspec.Struct, frozen=True):
    path: Path
    version: int
    update_count: int
    skipped_update_count: int = 0  # Accepted updates that were lost, and that the operator has skipped.


async def export_model(
    router: Router,
    path: Path,
    metadata: Mapping[str, str],
    version: int | None = None,
    *,
    allow_incomplete: bool = False,
    replay: CopyFunction | None = None,
    copy_cached: CopyFunction | None = None,
) -> ExportedModel:
    """Write the final model, or the operator's `version`, to `path`, which a failure leaves as it was.

    `metadata` is the manifest's. Only the operator may read updates and the aggregators' memory, and so
    pass `replay` and `copy_cached`.
    """
    path = choose_output_file(path, metadata)
    skipped_count = 0

    async def download_file(router: Router, model: ModelVersion, copy: CopyFunction | None = replay) -> None:
        nonlocal skipped_count
        state = await _fetch_aggregation_state(router)
        skipped_count = sum(number <= model.last_update_number for number in state.skipped_update_numbers)

        async def write_weights(descriptor: int, file_offset: int) -> None:
            if model.is_logged and copy:
                await copy(
                    router,
                    model,
                    lambda data, offset: Disk().write_at(descriptor, data, file_offset + offset),
                )
            else:
                await download_model_file(
                    router, model, descriptor, can_restart=version is None, file_offset=file_offset
                )

        await _write_output_file(path, metadata, write_weights, is_sliced=bool(model.slices))

    download_cached = copy_cached and functools.partial(download_file, copy=copy_cached)
    try:
        if version is None:
            model, _ = await download_final_model(
                router, download_file, allow_incomplete, replay is not None, download_cached
            )
        else:
            model = await _download_retained_version(router, download_file, version)
    except OSError as error:
        raise InputError(f"cannot write --output {path}: {error.strerror}") from error
    return ExportedModel(path, model.version, model.last_update_number - skipped_count, skipped_count)


class _ConvertedError(Exception):
    """Discards a downloaded file, because a converted one has been written to its path."""


async def _write_output_file(
    path: Path,
    metadata: Mapping[str, str],
    write_weights: Callable[[int, int], Awaitable[None]],
    is_sliced: bool,
) -> None:
    """`write_weights` gets a descriptor and an offset. Only tensors that need a conversion are written twice.

    A version of format 1 is not sliced, and may have metadata of its own.
    """
    prefix = encode_metadata_prefix(create_export_metadata(metadata)) if metadata else b""

    def add_metadata(descriptor: int) -> None:
        data = memoryview(mmap.mmap(descriptor, 0, access=mmap.ACCESS_READ))[len(prefix) :]
        if write_exported_model(path, view_tensors(data), metadata, only_if_converted=is_sliced):
            raise _ConvertedError
        Disk().write_at(descriptor, insert_metadata_prefix(data, prefix), 0)

    with contextlib.suppress(_ConvertedError), open_output_file(path, is_private=False) as descriptor:
        await write_weights(descriptor, len(prefix))
        if metadata:
            await run_blocking(add_metadata, descriptor)


async def download_final_model(
    router: Router,
    download: Callable[[Router, ModelVersion], Awaitable[ResultT]],
    allow_incomplete: bool = False,
    can_replay: bool = False,
    download_cached: Callable[[Router, ModelVersion], Awaitable[ResultT]] | None = None,
) -> tuple[ModelVersion, ResultT]:
    """Call `download` with the newest version, once it has every update that was accepted before the call.

    If aggregation stalls first, raise NotFoundError unless `allow_incomplete`. With `can_replay`,
    `download` then gets a logged version instead of the older checkpoint. `download_cached` gets a complete
    logged version first, and a checkpoint is requested only if that fails.
    """
    accepted_count = (await _fetch_aggregation_state(router)).accepted_count
    await router.refresh_topology()
    newest = await _wait_for_version(router, accepted_count, is_checkpoint=download_cached is None)
    if download_cached and newest and newest.is_logged and newest.last_update_number >= accepted_count:
        try:
            return newest, await download_cached(router, newest)
        except (CorruptionError, NotFoundError, RetryableError) as error:
            logger.info("waiting for a checkpoint of model version %d: %s", newest.version, error)
        newest = await _wait_for_version(router, accepted_count, is_checkpoint=True)
    aggregated_count = newest.checkpoint.last_update_number if newest else 0
    if newest and (can_replay := can_replay and aggregated_count < accepted_count):
        aggregated_count = newest.last_update_number
    if aggregated_count < accepted_count and not allow_incomplete:
        raise NotFoundError(
            f"the newest {'stored ' * bool(newest and newest.is_logged and not can_replay)}model version "
            f"has only {aggregated_count} of the {accepted_count} accepted updates, "
            f"and aggregation has stalled for {_STALL_TIMEOUT_SECONDS:g} s; the operator's `bodega status` "
            "shows the cause, and --allow-incomplete (allow_incomplete=True) takes that version anyway"
        )
    return await download_newest_version(router, download, _DOWNLOAD_TIMEOUT_SECONDS, can_replay)


async def list_retained_versions(router: Router) -> list[ModelVersion]:
    """Return the versions that the operator can export, oldest first."""
    return await router.call_leader(ListModelVersions(0, is_retained=True), QUERY_TIMEOUT_SECONDS)


async def _download_retained_version(
    router: Router, download: Callable[[Router, ModelVersion], Awaitable[None]], version: int
) -> ModelVersion:
    models = {model.version: model for model in await list_retained_versions(router)}
    if version not in models:
        earlier_versions = [number for number in models if number < version]
        raise InputError(
            f"model version {version} is not retained"
            + (f"; the newest one before it is {earlier_versions[-1]}" if earlier_versions else "")
        )
    await router.refresh_topology()
    timeout_seconds = _DOWNLOAD_TIMEOUT_SECONDS + _estimate_download_seconds(models[version])
    try:
        await asyncio.wait_for(download(router, models[version]), timeout_seconds)
    except NotFoundError as error:
        raise NotFoundError(
            f"model version {version} is gone: its stores were lost, or deleted it to free space ({error})"
        ) from error
    except TimeoutError:
        raise OutcomeUnknownError(
            f"the stores did not deliver model version {version} within {timeout_seconds:.0f} s"
        ) from None
    return models[version]


def _estimate_download_seconds(model: ModelVersion) -> float:
    return sum(part.byte_count for part in model.slices) / _MIN_BYTES_PER_SECOND


async def _fetch_aggregation_state(router: Router) -> AggregationState:
    return await router.call_leader(GetAggregationState(), QUERY_TIMEOUT_SECONDS)


async def _wait_for_version(router: Router, update_count: int, is_checkpoint: bool) -> ModelVersion | None:
    """Return the newest version once it or its checkpoint has `update_count`, or aggregation has stalled."""
    wait_seconds = _STALL_TIMEOUT_SECONDS
    while True:
        # Each election restarts the long poll, so only the next call's timeout shows that the ledger is down.
        with contextlib.suppress(OutcomeUnknownError):
            request = GetModelVersion(update_count, wait_seconds, is_checkpoint=is_checkpoint)
            await router.call_leader(request, 2 * wait_seconds)
        state = await _fetch_aggregation_state(router)
        wait_seconds = _STALL_TIMEOUT_SECONDS - state.idle_seconds
        model = state.model.checkpoint if state.model and is_checkpoint else state.model
        if wait_seconds <= 0 or (model and model.last_update_number >= update_count):
            return state.model


async def download_newest_version(
    router: Router,
    download: Callable[[Router, ModelVersion], Awaitable[ResultT]],
    timeout_seconds: float,
    can_replay: bool = False,
) -> tuple[ModelVersion, ResultT]:
    start_time = asyncio.get_running_loop().time()
    missing_model = None
    try:
        async with asyncio.timeout(timeout_seconds) as timeout:
            while True:
                model = await router.call_leader(
                    GetModelVersion(is_checkpoint=not can_replay), QUERY_TIMEOUT_SECONDS
                )
                if model is None:
                    raise NotFoundError("no model version is published yet; is the aggregator running?")
                timeout.reschedule(start_time + timeout_seconds + _estimate_download_seconds(model))
                try:
                    return model, await download(router, model)
                except NotFoundError:
                    if model == missing_model:  # Otherwise a newer version may have replaced it.
                        raise
                    missing_model = model
    except TimeoutError:
        elapsed_seconds = asyncio.get_running_loop().time() - start_time
        raise OutcomeUnknownError(
            f"the stores did not deliver the model within {elapsed_seconds:.0f} s"
        ) from None
