"""Reads one slice of a model version from the stores."""

import asyncio

from bodega.aggregation.round_state import StoredState
from bodega.aggregation.slice_cache import SliceDigests, SliceState
from bodega.protocol.blobs import BlobLocation
from bodega.protocol.ledger_messages import ModelVersion
from bodega.protocol.model.slices import ModelLayout
from bodega.protocol.tensors import Header, TensorBuffer, decode_tensors, parse_header, view_tensors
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
