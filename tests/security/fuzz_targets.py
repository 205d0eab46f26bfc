"""Fuzz targets for the decoders. Each applies byte edits to a valid input and accepts only a typed error.

The tests feed them seeded inputs. For coverage-guided fuzzing, install atheris and run
`python -m tests.security.fuzz_targets wire|log|run -max_total_time=60`.
"""

import asyncio
import contextlib
import functools
import sys
import tempfile
from pathlib import Path

import msgspec
import numpy as np

from bodega.index.tag_index import IndexKind
from bodega.ledger import service as ledger_service
from bodega.ledger.ranges import count_offsets
from bodega.protocol.errors import CorruptionError, FormatVersionError
from bodega.protocol.identity import Peer, Role
from bodega.protocol.ledger_messages import AcceptUpdate, ShardClaims
from bodega.protocol.records.tags import decode_tags
from bodega.protocol.shard_messages import ClaimReceipt, ClaimTags
from bodega.protocol.stores.upload_messages import UploadChunk
from bodega.protocol.tensors import encode_update, read_schema, validate_update
from bodega.raft.consensus.core import WriteBatch
from bodega.raft.messages import Entry
from bodega.raft.segments import SegmentStore
from bodega.raft.settings import RaftSettings
from bodega.shard import service as shard_service
from bodega.transport.framing import HEADER, FrameKind, encode_request_frame
from bodega.transport.server import RpcServer
from tests.index.index_harness import UnsyncedDisk, open_index

UPDATE = encode_update({"weight": np.ones(3, np.float32)}, b"salt")
CLAIMS = ShardClaims(0, np.array([0, 2, 5, 9], "<u4").tobytes(), ClaimReceipt(9, b"mac"))
REQUESTS = [
    ClaimTags(0, 1, bytes(32)),
    AcceptUpdate(1, "update", 0, [CLAIMS], bytes(32), []),
    UploadChunk("update.1.update", bytes(32), len(UPDATE), 0, UPDATE),
]
COMMANDS = [bytes([number]) * 20 for number in range(6)]
TAGS = np.random.default_rng(0).integers(2**64, size=(100, 2), dtype=np.uint64)


def apply_edits(original, edits):
    """Each 3 bytes of `edits` are a position and a new value. A remainder truncates."""
    data = bytearray(original)
    for start in range(0, len(edits) - 2, 3):
        data[int.from_bytes(edits[start : start + 2], "little") % len(data)] = edits[start + 2]
    return bytes(data[: len(data) * edits[-1] // 256] if len(edits) % 3 == 2 else data)


class RecordingNetwork(asyncio.Transport):
    """One member's connection, which keeps the frames that the server writes."""

    def __init__(self):
        super().__init__()
        self.frames = []

    async def listen(self, address, protocol_factory):
        self.connection = protocol_factory()
        self.connection.connection_made(self)
        return self

    def get_peer(self, transport):
        return Peer(Role.MEMBER, "member", 1)

    def writelines(self, frames):
        self.frames += frames

    def is_closing(self):
        return False

    def close(self):
        pass

    abort = close


async def decode_arrays(peer, request):
    if isinstance(request, ClaimTags):
        decode_tags(request.tags)
    elif isinstance(request, AcceptUpdate):
        for claims in request.claims:
            count_offsets(claims.ranges, claims.receipt.granted_count)
    elif isinstance(request, UploadChunk):
        validate_update(read_schema(UPDATE), request.data)


def check_wire(edits):
    async def serve_stream():
        network = RecordingNetwork()
        request_types = [*ledger_service.REQUEST_TYPES, *shard_service.REQUEST_TYPES, UploadChunk]
        server = RpcServer(network, dict.fromkeys(request_types, decode_arrays))
        serving = asyncio.create_task(server.run(""))
        await server.listening.wait()
        stream = b"".join(encode_request_frame(1, request) for request in REQUESTS)
        network.connection.data_received(apply_edits(stream, edits))
        await asyncio.gather(*server.tasks)
        network.connection.flush_frames()
        serving.cancel()
        return network.frames

    frames = asyncio.run(serve_stream())
    errors = [
        msgspec.msgpack.decode(frame[HEADER.size :])
        for frame in frames
        if HEADER.unpack_from(frame)[2] == FrameKind.ERROR
    ]
    assert {error["code"] for error in errors} <= {"invalid_input", "format_version", "access_denied"}
    assert edits or (len(frames), errors) == (len(REQUESTS), [])


@contextlib.contextmanager
def edit_file(path, edits):
    original = path.read_bytes()
    path.write_bytes(
        apply_edits(original.rstrip(b"\0"), edits).ljust(len(original) * (len(edits) % 3 != 2), b"\0")
    )
    try:
        yield
    finally:
        path.write_bytes(original)


@functools.cache
def create_directory(name):
    return tempfile.TemporaryDirectory(name)


def open_log():
    directory = Path(create_directory("log").name)
    return contextlib.closing(SegmentStore(UnsyncedDisk(), directory, RaftSettings()))


@functools.cache
def write_log():
    with open_log() as store:
        store.load_log()
        for index, command in enumerate(COMMANDS, start=1):
            location = store.stage_batch(WriteBatch(1, index, [Entry(1, command)]))
            store.write_frame()
            store.record_frame(location)
    return min(Path(create_directory("log").name).iterdir())


def check_log(edits):
    """A damaged log is refused, or reads as a prefix, which is how a torn write looks."""
    with edit_file(write_log(), edits), open_log() as store:
        try:
            log, _ = store.load_log()
        except CorruptionError:
            assert edits
        else:
            entries = log.get_entries(1, log.last_index, 2**20) if log.last_index else []
            assert [entry.command for entry in entries] == (COMMANDS[: len(entries)] if edits else COMMANDS)


@functools.cache
def write_run():
    async def write_index():
        index = await open_index(Path(create_directory("run").name), IndexKind.DONE)
        index.add_tags(TAGS[:50], 7)
        manifest = await index.flush_memtable()
        await index.close()
        return manifest

    return asyncio.run(write_index())


def check_run(edits):
    manifest, directory = write_run(), Path(create_directory("run").name)

    async def look_up_tags():
        async with contextlib.AsyncExitStack() as stack:
            index = await open_index(directory, IndexKind.DONE, manifest)
            stack.push_async_callback(index.close)
            return (await index.lookup_values(TAGS)).tolist()

    with edit_file(directory / manifest.file_names[0], edits):
        try:
            assert asyncio.run(look_up_tags()) == [7] * 50 + [0] * 50
        except (CorruptionError, FormatVersionError):
            assert edits


TARGETS = {"wire": check_wire, "log": check_log, "run": check_run}

if __name__ == "__main__":
    import atheris

    target = TARGETS[sys.argv.pop(1)]
    target(b"")  # Compiles the kernels, which Numba cannot do once they are instrumented.
    atheris.instrument_all()
    atheris.Setup([*sys.argv, "-max_len=24"], target)
    atheris.Fuzz()
