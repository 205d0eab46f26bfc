"""Encodes a message without copying its chunk of a blob. The bytes on the wire are ordinary MessagePack."""

import struct
from typing import Any

import msgspec

from bodega.protocol.stores.buffers import BufferList, wrap_buffer
from bodega.protocol.stores.store_messages import BlobChunk, BlobParts
from bodega.protocol.stores.upload_messages import ReplicateChunks, UploadChunk

MIN_PAYLOAD_BYTES = 2**17  # For fewer bytes, a copy or TLS costs less than the call itself.

_BIN_8_HEADER_BYTES = 2
_BIN_32_HEADER = struct.Struct(">BI")
_BIN_32_TYPE = 0xC6

_encode_message = msgspec.msgpack.Encoder().encode


def encode_around_payload(message: object) -> BufferList | None:
    """Return the bytes before the chunk, the chunk and the bytes after it; None without a large chunk.

    The `data` of a chunk may be a BufferList, which only this function encodes.
    """
    chunk = message
    if type(message) is ReplicateChunks and len(message.chunks) == 1:
        chunk = message.chunks[0][1]
    if not isinstance(chunk, (BlobChunk, BlobParts, UploadChunk)):
        return None
    payload: Any = chunk.data
    if len(payload) < MIN_PAYLOAD_BYTES and not isinstance(payload, BufferList):
        return None
    try:
        chunk.data = memoryview(b"")
        empty_encoding = _encode_message(message)
        chunk.data = memoryview(b"\0")
        other_encoding = _encode_message(message)
    finally:
        chunk.data = payload
    # The two encodings first differ in the length byte, which follows the type byte of the value.
    start = next(index for index, byte in enumerate(empty_encoding) if byte != other_encoding[index]) - 1
    head = empty_encoding[:start] + _BIN_32_HEADER.pack(_BIN_32_TYPE, len(payload))
    tail = empty_encoding[start + _BIN_8_HEADER_BYTES :]
    return BufferList([head, *wrap_buffer(payload).iter_parts(), tail])
