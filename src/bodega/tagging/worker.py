"""A tagging worker: `python -m bodega.tagging.worker SCHEME PARENT_PID`, with a socket as standard input.

It keeps no state between jobs, so any worker can repeat the job of one that died. Each message is a
length and a MessagePack value. It exits at the end of its input, or when its parent has died.
"""

import contextlib
import os
import select
import signal
import socket
import struct
import sys

import msgspec

from bodega.protocol.errors import InputError
from bodega.protocol.manifest import TagScheme
from bodega.tagging.oprf import OprfSuite, load_suite

LENGTH_HEADER = struct.Struct("<I")
_PARENT_CHECK_SECONDS = 1.0


class BlindJob(msgspec.Struct, tag=True):
    """Results in the blinded elements and the unblinding scalars."""

    digests: bytes


class FinalizeJob(msgspec.Struct, tag=True):
    """Results in the record keys, or in nothing if the key service returned invalid elements."""

    digests: bytes
    unblinding_scalars: bytes
    elements: bytes


def run_job(suite: OprfSuite, job: BlindJob | FinalizeJob) -> list[bytes]:
    if isinstance(job, BlindJob):
        return list(suite.blind_digests(job.digests))
    try:
        return [suite.finalize_elements(job.digests, job.unblinding_scalars, job.elements)]
    except InputError:
        return []


def encode_message(value: object) -> bytes:
    body = msgspec.msgpack.encode(value)
    return LENGTH_HEADER.pack(len(body)) + body


def serve_jobs(scheme: TagScheme, connection: socket.socket, parent_pid: int) -> None:
    suite = load_suite(scheme)
    decoder = msgspec.msgpack.Decoder(BlindJob | FinalizeJob)
    with connection.makefile("rb") as reader, contextlib.suppress(ConnectionError):
        while os.getppid() == parent_pid:  # A process that the parent forked may keep the socket open.
            if not select.select([connection], [], [], _PARENT_CHECK_SECONDS)[0]:
                continue
            if len(header := reader.read(LENGTH_HEADER.size)) < LENGTH_HEADER.size:
                return
            (body_length,) = LENGTH_HEADER.unpack(header)
            if len(body := reader.read(body_length)) < body_length:
                return
            connection.sendall(encode_message(run_job(suite, decoder.decode(body))))


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # Ctrl-C reaches the process group; the parent decides.
    serve_jobs(TagScheme(sys.argv[1]), socket.socket(fileno=sys.stdin.fileno()), int(sys.argv[2]))
