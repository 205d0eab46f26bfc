"""The encodings of a bulk connection, without sockets."""

import hmac
import random
import struct
from collections import deque

import msgspec
import numpy as np
import pytest
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from bodega.protocol.stores.buffers import BufferList
from bodega.protocol.stores.bulk_messages import BulkTicket
from bodega.protocol.stores.store_messages import BlobChunk
from bodega.protocol.stores.upload_messages import ReplicateChunks, UploadChunk
from bodega.runtime.buffer_pool import ALIGNMENT_BYTES, BufferPool
from bodega.transport.bulk.payloads import MIN_PAYLOAD_BYTES, encode_around_payload
from bodega.transport.bulk.records import KeyExchange, RecordDecoder, RecordEncoder
from bodega.transport.framing import HEADER, FrameKind, wrap_frame

KEY = bytes(range(32))
PAYLOAD = random.Random(0).randbytes(MIN_PAYLOAD_BYTES + 5)
CHUNK = UploadChunk("update.1.a", b"\xc4\0" * 16, len(PAYLOAD), 0, PAYLOAD, suspects=("store",))


def encode_records(frames, is_from_store=False, scratch_bytes=1000):
    encoder, scratch = RecordEncoder(KEY, is_from_store), memoryview(bytearray(scratch_bytes))
    return [b"".join(map(bytes, encoder.iter_pieces(deque([frame]), scratch))) for frame in frames]


def iter_frames(reads, max_frame_bytes=2**20):
    decoder = RecordDecoder(KEY, False, BufferPool())
    for data in map(memoryview, reads):
        while data:
            frame, data = decoder.decode_frame(data, max_frame_bytes)
            if frame is not None:
                yield frame


@pytest.mark.parametrize("seed", range(10))
def test_frames_survive_any_segmentation(seed):
    generator = random.Random(seed)
    frames = [generator.randbytes(length) for length in generator.sample(range(200), 200)]
    inputs = [generator.choice([frame, BufferList([frame[:9], frame[9:]])]) for frame in frames]
    scratch = memoryview(bytearray(generator.randrange(23, 100)))
    stream = b"".join(map(bytes, RecordEncoder(KEY, False).iter_pieces(deque(inputs), scratch)))
    offsets = sorted(generator.sample(range(len(stream)), len(stream) // generator.choice([1, 7, 500])))
    reads = [stream[start:stop] for start, stop in zip([0, *offsets], [*offsets, None], strict=True)]
    assert list(iter_frames(reads)) == frames


def test_each_piece_keeps_the_limit_that_applies_when_it_is_requested():
    generator, limits = random.Random(0), []

    def choose_limit():
        limits.append(generator.randrange(100, 40_000))
        return limits[-1]

    frames = [PAYLOAD[: generator.choice([0, 50, 20_000, len(PAYLOAD)])] for _ in range(40)]
    scratch = memoryview(bytearray(2**20))
    pieces = list(map(bytes, RecordEncoder(KEY, False).iter_pieces(deque(frames), scratch, choose_limit)))
    assert all(len(piece) <= limit for piece, limit in zip(pieces, limits, strict=True))
    assert list(iter_frames(pieces)) == frames


def test_small_frames_share_one_piece():
    [piece] = RecordEncoder(KEY, False).iter_pieces(deque([b"a", b"b"]), memoryview(bytearray(1000)))
    assert list(iter_frames([piece])) == [b"a", b"b"]


@pytest.mark.parametrize("is_from_store", [False, True])
def test_keys_and_nonces_are_the_documented_ones(is_from_store):
    records = encode_records([b"frame"] * 16_386, is_from_store)
    for index in (0, 1, 16_383, 16_384, 16_385):
        key = hmac.digest(KEY, struct.pack("<BQ", is_from_store, index // 16_384), "sha256")
        header, ciphertext = records[index][:6], records[index][6:]
        assert header == struct.pack("<IH", 5, 0)
        assert AESGCM(key).decrypt(index.to_bytes(12, "little"), ciphertext, header) == b"frame"


def test_no_frame_is_returned_from_a_record_with_a_flipped_bit():
    first_record, second_record = encode_records([b"first frame", bytes(2**11)])
    for bit_index in range(8 * len(first_record)):
        damaged_record = bytearray(first_record)
        damaged_record[bit_index // 8] ^= 1 << bit_index % 8
        with pytest.raises(ConnectionError):
            next(iter_frames([damaged_record, second_record], max_frame_bytes=2**11))


def test_dropped_repeated_and_reflected_records_are_refused():
    records = encode_records([b"frame"] * 2)
    for reads in ([records[1]], [records[0]] * 2, encode_records([b"frame"], is_from_store=True)):
        with pytest.raises(ConnectionError, match="failed authentication"):
            list(iter_frames(reads))


def test_connection_key_depends_on_the_ticket_and_both_shares():
    caller, store, ticket = KeyExchange(is_store=False), KeyExchange(is_store=True), BulkTicket(KEY, KEY)
    key = caller.derive_connection_key(ticket, store.key_share)
    assert key == store.derive_connection_key(ticket, caller.key_share)
    assert key not in (
        caller.derive_connection_key(BulkTicket(KEY, bytes(32)), store.key_share),
        caller.derive_connection_key(BulkTicket(bytes(32), KEY), store.key_share),
        KeyExchange(is_store=False).derive_connection_key(ticket, store.key_share),
        KeyExchange(is_store=True).derive_connection_key(ticket, caller.key_share),
    )
    with pytest.raises(ConnectionError, match="small order"):
        store.derive_connection_key(ticket, bytes(32))


@pytest.mark.parametrize("message", [BlobChunk(2**30, PAYLOAD), CHUNK, ReplicateChunks([(1, CHUNK)])])
def test_message_is_encoded_as_usual_without_a_copy_of_its_payload(message):
    body = encode_around_payload(message)
    assert bytes(body) == msgspec.msgpack.encode(message)
    assert any(part.obj is PAYLOAD for part in body.iter_parts())


def test_received_payload_is_an_aligned_view_of_its_frame():
    (frame,) = iter_frames(
        encode_records([wrap_frame(FrameKind.REQUEST, 1, b"", encode_around_payload(CHUNK))])
    )
    payload = np.frombuffer(msgspec.msgpack.decode(frame[HEADER.size :], type=UploadChunk).data, np.uint8)
    assert payload.tobytes() == PAYLOAD
    assert np.shares_memory(payload, np.frombuffer(frame, np.uint8))
    assert payload.ctypes.data % ALIGNMENT_BYTES == 0
