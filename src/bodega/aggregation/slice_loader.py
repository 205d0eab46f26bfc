"""Reads one slice of a model version from the stores, or of the initial model from its file."""

import asyncio
import contextlib
import mmap

from bodega.aggregation.round_state import StoredState
from bodega.aggregation.slice_cache import SliceDigests, SliceState
from bodega.protocol.blobs import BlobLocation
from bodega.protocol.errors import InputError, NotFoundError
from bodega.protocol.ledger_messages import GetModelVersion, ModelVersion
from bodega.protocol.slices import ModelLayout
from bodega.protocol.tensors import Header, TensorBuffer, Tensors, decode_tensors, parse_header, view_tensors
from bodega.transport.accepted_updates import call_ledger
from bodega.transport.blobs import compute_digest
from bodega.transport.service import INITIAL_MODEL_FILE_NAME, ServiceContext
from bodega.transport.tensors import TensorReader


def get_slice_digests(version: ModelVersion, index: int) -> SliceDigests:
    round_digest = location.digest if (location := _find_round_location(version, index)) else None
    if index >= len(version.slices):  # Format 1 stored a model as one blob.
        return SliceDigests(version.last_update_number, version.digest, version.master_digest, None)
    part = version.slices[index]
    return SliceDigests(version.last_update_number, part.digest, part.state_digest, round_digest)


async def load_slice(
    reader: TensorReader, layout: ModelLayout, version: ModelVersion, index: int
) -> SliceState:
    read_blob = reader.blob_reader.read_blob
    is_sliced = len(version.slices) == len(layout.slices)
    model = await reader.read_model_slice(layout, version, index)
    if (location := version.state_locations[index if is_sliced else 0]) is None:
        state = {}
    elif is_sliced:  # The momentum lasts a round, and a view of it would keep the whole blob in memory.
        data = await read_blob(location)
        state = await asyncio.to_thread(lambda: decode_tensors(data, _parse_state_header(data)))
    else:
        entries = (await reader.read_header(location)).entries
        ranges = [part for part in layout.slices[index] if part.name in entries]
        state = await reader.read_ranges(location, ranges)
    round_state = {}
    if round_location := _find_round_location(version, index):
        round_data = await read_blob(round_location)
        round_state = view_tensors(round_data, _parse_state_header(round_data))
    return SliceState(
        version.version, get_slice_digests(version, index), model, StoredState(state, round_state)
    )


def _find_round_location(version: ModelVersion, index: int) -> BlobLocation | None:
    return next((part.location for part in version.round_states if part.slice_index == index), None)


def _parse_state_header(data: TensorBuffer) -> Header:
    """A state has several entries per tensor, so its header may exceed the limit for models and updates."""
    return parse_header(data, len(data), max_header_bytes=len(data))


class InitialModel:
    """The node's copy of the initial model, which is needed only until version 0 is published."""

    def __init__(self, context: ServiceContext, layout: ModelLayout) -> None:
        self._path = context.node_directory / INITIAL_MODEL_FILE_NAME
        self._router = context.router
        self._layout = layout
        self._unverified_digest = context.config.manifest.initial_model_digest
        self._is_deleted = False
        self._lock = asyncio.Lock()  # Concurrent slices would each hash the whole file.

    def delete_file(self) -> None:
        if not self._is_deleted:
            self._is_deleted = True
            with contextlib.suppress(OSError):  # It may be absent, or on a read-only mount.
                self._path.unlink()

    async def read_slice(self, index: int) -> Tensors:
        """Return a copy, so that the mapping ends and its pages do not add up over the slices."""
        try:
            with self._path.open("rb") as file:
                data = memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))
        except (OSError, ValueError) as error:  # The second is for an empty file.
            if await call_ledger(self._router, GetModelVersion()):
                raise NotFoundError("another aggregator has published model version 0") from error
            raise InputError(
                f"cannot read {self._path}: {error}; copy the file from the cluster directory"
            ) from error
        async with self._lock:
            if self._unverified_digest and await compute_digest(data) != self._unverified_digest:
                raise InputError(
                    f"{self._path} does not match the run's initial_model_digest; copy "
                    f"{INITIAL_MODEL_FILE_NAME} from the cluster directory again"
                )
            self._unverified_digest = b""

        def copy_slice() -> Tensors:
            views = self._layout.select_slice(index, view_tensors(data))
            return {name: values.copy() for name, values in views.items()}

        return await asyncio.to_thread(copy_slice)
