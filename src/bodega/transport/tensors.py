"""Transfers of model versions, and of parts of the tensors in a blob."""

import collections
import contextlib
import itertools
from collections.abc import Callable, Iterable, Sequence

import msgspec
import numpy as np

from bodega.protocol.blobs import BlobLocation, UploadedBlob
from bodega.protocol.digests import hash_blob
from bodega.protocol.ledger_messages import ModelSlice, ModelVersion, PublishModelVersion, RoundState
from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES
from bodega.protocol.model.aggregator_messages import DifferenceBlobs, FoldedSlice
from bodega.protocol.model.anchors import MAX_STEP_COUNT, Anchor, AnchorStep, StoredSlice
from bodega.protocol.model.encodings import decode_rounded_slice
from bodega.protocol.model.slices import ModelLayout, TensorRange
from bodega.protocol.stores.store_messages import BlobChunk, BlobKey
from bodega.protocol.tensors import Header, HeaderEntry, Tensors, get_dtype, parse_header, read_header_length
from bodega.runtime.disk import Disk
from bodega.runtime.tasks import run_blocking
from bodega.transport.blobs import BlobReader, ByteRange, copy_verified_blob, download_with_cache_fallback
from bodega.transport.router import Router
from bodega.transport.version_reader import VersionReader

_HEADER_MARGIN_BYTES = 2**12
_MAX_CACHED_HEADERS = 8192


def create_publication(
    version: int,
    last_update_number: int,
    parts: Sequence[FoldedSlice],
    base: ModelVersion | None = None,
    is_logged: bool = False,
    min_log_start_number: int = 0,
) -> PublishModelVersion:
    base_anchor = base.anchor if base else None
    round_states = [
        *(
            state
            for state in (base.round_states if base else ())
            if parts[state.slice_index].keeps_round_state
        ),
        *(
            RoundState(index, version, _describe_blob(part.round_state))
            for index, part in enumerate(parts)
            if part.round_state
        ),
    ]
    slices = tuple(
        ModelSlice(
            part.weights.digest,
            part.weights.byte_count,
            part.weights.receipt_stores,
            part.state.digest if part.state else None,
            part.state.receipt_stores if part.state else (),
            _describe_blob(part.rounded) if part.rounded else None,
        )
        for part in parts
    )
    digests = b"".join(part.digest for part in slices)
    digest = hash_blob(digests) if len(slices) > 1 else digests
    blobs = [part.differences for part in parts if part.differences]
    uploads = (
        [] if is_logged else [part.weights for part in parts],
        [part.state for part in parts],
        [part.rounded for part in parts],
        [part.difference for part in blobs],
        [part.anchor for part in blobs if part.anchor and part.anchor.receipts],
        [part.step for part in blobs],
        [part.round_state for part in parts],
    )
    receipts = [upload.receipts for upload in itertools.chain(*uploads) if upload]
    model = ModelVersion(
        version,
        digest,
        last_update_number,
        slices=slices,
        anchor=_describe_new_anchor(version, blobs, base_anchor) or base_anchor,
        differences=_describe_blobs(part.difference for part in blobs),
        round_states=tuple(round_states),
        is_logged=is_logged,
        log=base.create_next_log(last_update_number, is_logged, min_log_start_number) if base else (),
    )
    return PublishModelVersion(model, receipts)


def _describe_new_anchor(version: int, blobs: list[DifferenceBlobs], base: Anchor | None) -> Anchor | None:
    if not (slices := _describe_blobs(part.anchor for part in blobs)):
        return None
    if base is None or not (step_slices := _describe_blobs(part.step for part in blobs)):
        return Anchor(version, slices)
    step = AnchorStep(version, tuple(part.digest for part in base.slices), step_slices)
    stored = msgspec.UNSET if slices[0].receipt_stores else Anchor(base.stored.version, base.stored.slices)
    return Anchor(version, slices, (*base.steps, step)[-MAX_STEP_COUNT:], stored)


def _describe_blobs(blobs: Iterable[UploadedBlob | None]) -> tuple[StoredSlice, ...]:
    return tuple(map(_describe_blob, filter(None, blobs)))


def _describe_blob(blob: UploadedBlob) -> StoredSlice:
    return StoredSlice(blob.digest, blob.byte_count, blob.receipt_stores)


async def download_model(router: Router, version: ModelVersion, is_exact: bool = True) -> memoryview:
    """Return the safetensors file. Raise NotFoundError if the stores have deleted the version.

    Without `is_exact`, its values are rounded as the run's `download_encoding` says.
    """
    buffer = np.empty(0, np.uint8)

    def write_bytes(offset: int, data: bytes | memoryview, byte_count: int) -> None:
        nonlocal buffer
        if not offset:
            buffer = np.empty(byte_count, np.uint8)
        buffer[offset : offset + len(data)] = np.frombuffer(data, np.uint8)

    await _copy_model(router, version, is_exact, write_bytes)
    return buffer.data


async def download_model_file(
    router: Router,
    version: ModelVersion,
    descriptor: int,
    is_exact: bool = True,
    *,
    can_restart: bool = True,
    file_offset: int = 0,
) -> None:
    """Like `download_model`, to `file_offset` of a file that does not extend beyond it. It is not synced.

    See VersionReader for `can_restart`.
    """
    await _copy_model(
        router,
        version,
        is_exact,
        lambda offset, data, _: Disk().write_at(descriptor, data, file_offset + offset),
        can_restart,
    )


async def _copy_model(
    router: Router,
    version: ModelVersion,
    is_exact: bool,
    write_bytes: Callable[[int, bytes | memoryview, int], None],
    can_restart: bool = True,
) -> None:
    """`write_bytes` gets the offset in the file, the bytes and the size of the file."""
    locations = (not is_exact and version.rounded_locations) or version.weight_locations
    # Format 1 does not record the size, so an HTTP cache could make the download endless.
    has_sizes = bool(version.slices)
    async with VersionReader(router, locations, can_restart=can_restart, uses_http_cache=has_sizes) as reader:
        if has_sizes:
            await download_with_cache_fallback(
                router, lambda: _copy_slices(reader, version, locations, is_exact, write_bytes)
            )
        else:
            await reader.copy_blob(
                locations[0], lambda offset, chunk: write_bytes(offset, chunk.data, chunk.byte_count)
            )


async def _copy_slices(
    reader: BlobReader,
    version: ModelVersion,
    locations: list[BlobLocation],
    is_exact: bool,
    write_bytes: Callable[[int, bytes | memoryview, int], None],
) -> None:
    byte_count = sum(part.byte_count for part in version.slices)
    rounded_slices = [] if is_exact else [part.rounded for part in version.slices if part.rounded]
    byte_counts = [part.byte_count for part in rounded_slices] or [part.byte_count for part in version.slices]
    rounded_data = np.empty(max(byte_counts) if rounded_slices else 0, np.uint8).data
    file_offset = 0

    def append_bytes(data: bytes | memoryview) -> None:
        nonlocal file_offset
        write_bytes(file_offset, data, byte_count)
        file_offset += len(data)

    def write_chunk(offset: int, chunk: BlobChunk) -> None:
        if not rounded_slices:
            append_bytes(chunk.data)
            return
        rounded_data[offset : offset + len(chunk.data)] = chunk.data

    def decode_slice(data: memoryview) -> None:
        random = np.random.default_rng([version.version, file_offset])  # The same for all members.
        for piece in decode_rounded_slice(data, random):
            append_bytes(piece)

    ranges = [ByteRange(location, 0, stop) for location, stop in zip(locations, byte_counts, strict=True)]
    async with contextlib.aclosing(reader.iter_chunks(ranges)) as chunks:
        for location, _, stop in ranges:
            await copy_verified_blob(chunks, location, write_chunk)
            if rounded_slices and stop > MAX_BLOB_CHUNK_BYTES:
                await run_blocking(decode_slice, rounded_data[:stop])
            elif rounded_slices:
                decode_slice(rounded_data[:stop])


class TensorReader:
    """Reads a slice of an update or a model, with memory in proportion to the slice."""

    def __init__(self, router: Router, node: str, reader_type: type[BlobReader] = BlobReader) -> None:
        self.blob_reader = reader_type(router, node=node)
        self._prefix_bytes = _HEADER_MARGIN_BYTES  # Enough for a header like the previous one.
        self._headers: collections.OrderedDict[BlobKey, Header] = collections.OrderedDict()
        self._last_entries: dict[str, HeaderEntry] = {}

    async def read_model_slice(self, layout: ModelLayout, version: ModelVersion, index: int) -> Tensors:
        if len(version.slices) <= 1:  # Format 1 stored every model as one blob, with any header.
            return await self.read_ranges(version.weight_locations[0], layout.slices[index])
        return layout.view_slice(index, await self.blob_reader.read_blob(version.weight_locations[index]))

    async def read_ranges(self, location: BlobLocation, ranges: Sequence[TensorRange]) -> Tensors:
        """Return a flat, writable array for each range of a safetensors blob, in the blob's dtype."""
        data_start, entries, *_ = await self.read_header(location)
        spans: list[ByteRange] = []
        buffer_offsets = {}
        byte_count = 0
        for name, start, stop in sorted(ranges, key=lambda part: entries[part.name].data_offsets):
            item_size = get_dtype(entries[name].dtype).itemsize
            start_offset = data_start + entries[name].data_offsets[0] + start * item_size
            stop_offset = start_offset + (stop - start) * item_size
            buffer_offsets[name] = byte_count
            byte_count += stop_offset - start_offset
            if spans and spans[-1].stop == start_offset:
                start_offset = spans.pop().start
            spans.append(ByteRange(location, start_offset, stop_offset))
        buffer = await self._read_spans(spans, byte_count)
        return {
            name: np.require(
                np.ndarray(stop - start, get_dtype(entries[name].dtype), buffer, buffer_offsets[name]),
                requirements="A",
            )
            for name, start, stop in ranges
        }

    async def read_header(self, location: BlobLocation) -> Header:
        if header := self._headers.get(location.key):
            return header
        chunk = await self.blob_reader.read_prefix(location, self._prefix_bytes)
        prefix: bytes | memoryview = chunk.data
        if (data_start := read_header_length(prefix, chunk.byte_count)) > len(prefix):
            prefix = await self._read_spans([ByteRange(location, 0, data_start)], data_start)
        self._prefix_bytes = min(data_start + _HEADER_MARGIN_BYTES, MAX_BLOB_CHUNK_BYTES)
        header = parse_header(prefix, chunk.byte_count)
        if header.entries != self._last_entries:  # Most updates can share one object.
            self._last_entries = header.entries
        header = self._headers[location.key] = header._replace(entries=self._last_entries)
        if len(self._headers) > _MAX_CACHED_HEADERS:
            self._headers.popitem(last=False)
        return header

    def clear_headers(self) -> None:
        """A header that differs from the previous one, such as in its dtypes, takes 470 bytes per tensor."""
        self._headers.clear()

    async def _read_spans(self, spans: list[ByteRange], byte_count: int) -> memoryview:
        buffer = np.empty(byte_count, np.uint8).data
        offset = 0
        async with contextlib.aclosing(self.blob_reader.iter_chunks(spans)) as chunks:
            async for chunk in chunks:
                buffer[offset : offset + len(chunk.data)] = chunk.data
                offset += len(chunk.data)
        return buffer
