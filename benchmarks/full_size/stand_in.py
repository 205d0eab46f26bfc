"""The downloads of a stand-in member, which verifies a version's bytes and does not decode them.

Its claims, encoding and uploads are the production client's. So a load machine runs many more members than
it has memory and cores to decode models for, and the servers do the same work.
"""

import asyncio
import contextlib
import itertools
import logging
import mmap
import tempfile
from collections.abc import Iterator

from bodega.client.models.model import Model
from bodega.protocol.blobs import BlobKind
from bodega.protocol.errors import NotFoundError
from bodega.protocol.ledger_messages import GetModelVersion, ModelVersion
from bodega.protocol.model.anchors import StoredSlice
from bodega.protocol.model.encodings import is_encoded
from bodega.protocol.run.manifest import Encoding, TensorSpec
from bodega.protocol.tensors import count_tensor_bytes, encode_header
from bodega.transport.blobs import ByteRange, copy_verified_blob
from bodega.transport.router import Router
from bodega.transport.version_reader import VersionReader

logger = logging.getLogger(__name__)

_ANCHOR_BYTES_PER_STEP_BYTE = 8  # An anchor has 16 bits per value, and a step 2.
_RETRY_SECONDS = 0.5


class StandInDownloader:
    """Its models are views of one sparse file of zeros, which takes neither memory nor disk space."""

    def __init__(self, schema: dict[str, TensorSpec]) -> None:
        with tempfile.TemporaryFile(buffering=0) as file:
            file.truncate(file.write(encode_header(schema)) + count_tensor_bytes(schema))
            self._data = memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))

    async def fetch_version(self, router: Router, version: ModelVersion, is_new_member: bool) -> Model:
        while True:
            try:
                await _read_version(router, version, is_new_member)
                break
            except NotFoundError:  # The stores have deleted it, because a newer version is published.
                logger.warning("the download of version %d starts again", version.version)
                await asyncio.sleep(_RETRY_SECONDS)
                version = await router.call_leader(GetModelVersion())
        return self.create_model(version)

    def create_model(self, version: ModelVersion) -> Model:
        model = Model(version, self._data)
        model.create_arrays = dict  # A stand-in's `load_model` returns no tensors.
        model.quantizable_schema = {  # The property would read all values.
            name: spec for name, spec in model.schema.items() if is_encoded(spec, Encoding.ROTATED2)
        }
        return model


async def _read_version(router: Router, version: ModelVersion, is_new_member: bool) -> None:
    ranges = list(_iter_ranges(version, is_new_member))
    async with VersionReader(router, [part.location for part, _ in ranges], can_restart=True) as reader:
        if is_new_member:
            reader.direct_keys = {location.key for location in version.anchor.list_location_groups()[0]}
        async with contextlib.aclosing(reader.iter_chunks([part for part, _ in ranges])) as chunks:
            for byte_range, is_whole_blob in ranges:
                if is_whole_blob:
                    await copy_verified_blob(chunks, byte_range.location, lambda *_: None)
                    continue
                byte_count = 0
                while byte_count < byte_range.stop:
                    byte_count += len((await anext(chunks)).data)


def _iter_ranges(version: ModelVersion, is_new_member: bool) -> Iterator[tuple[ByteRange, bool]]:
    """Yield the reads of a new member, or of one that is a round behind, and whether each is a whole blob."""

    def create_range(part: StoredSlice, number: int, kind: BlobKind) -> ByteRange:
        return ByteRange(part.locate_blob(number, kind), 0, part.byte_count)

    anchor = version.anchor
    for index, (part, difference) in enumerate(zip(anchor.slices, version.differences, strict=True)):
        difference_range = create_range(difference, version.version, BlobKind.DIFFERENCE)
        if is_new_member:
            yield from ((ByteRange(blob, 0, stop), True) for blob, stop in anchor.list_slice_blobs(index))
        elif anchor.steps:
            step = anchor.steps[-1]
            yield create_range(step.slices[index], step.version, BlobKind.STEP), True
        else:  # The first round has no step, so as many bytes of the difference replace it.
            count, remainder = divmod(part.byte_count // _ANCHOR_BYTES_PER_STEP_BYTE, difference.byte_count)
            yield from itertools.repeat((difference_range, True), count)
            if remainder:
                yield ByteRange(difference_range.location, 0, remainder), False
        yield difference_range, True
