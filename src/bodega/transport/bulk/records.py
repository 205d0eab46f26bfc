"""The encryption of a bulk connection, without I/O. Each frame is one AES-256-GCM record.

A record is a header, the ciphertext and the 16-byte tag. The header is the associated data: the frame's
length (uint32), and the offset in it that the receiver aligns to a page (uint16). The nonce is the record's
index and each direction has its own keys, so a record that is dropped, repeated, reordered or reflected fails
authentication.
"""

import collections
import hmac
import itertools
import struct
import sys
from collections.abc import Callable, Iterator
from typing import NamedTuple

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers import AEADDecryptionContext, Cipher, algorithms, modes
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

from bodega.protocol.stores.buffers import BlobData, BufferList
from bodega.protocol.stores.bulk_messages import BULK_MAGIC, BulkTicket
from bodega.runtime.buffer_pool import ALIGNMENT_BYTES, BufferPool
from bodega.transport.bulk.payloads import MIN_PAYLOAD_BYTES

RECORD_HEADER = struct.Struct("<IH")
TAG_BYTES = 16
KEY_SHARE_BYTES = 32
RECORD_OVERHEAD_BYTES = RECORD_HEADER.size + TAG_BYTES

_KEY_CONTEXT = struct.Struct("<?Q")  # Whether the store sends the records, and the key's index.
_RECORDS_PER_KEY = 2**14  # Of up to 16 MiB each, which is within the limit of RFC 8446, section 5.5.
_NONCE_BYTES = 12
_MAX_SMALL_FRAME_BYTES = 2**14  # Up to here, a copy costs less than setting up a streaming cipher.


class KeyExchange:
    """Ephemeral X25519 for forward secrecy, authenticated by the ticket's key as a pre-shared key."""

    def __init__(self, is_store: bool) -> None:
        self._is_store = is_store
        self._private_key = X25519PrivateKey.generate()
        self.key_share = self._private_key.public_key().public_bytes_raw()

    def derive_connection_key(self, ticket: BulkTicket, peer_share: bytes) -> bytes:
        try:
            shared_secret = self._private_key.exchange(X25519PublicKey.from_public_bytes(peer_share))
        except ValueError:
            raise ConnectionError("the peer's X25519 key share has small order") from None
        shares = peer_share + self.key_share if self._is_store else self.key_share + peer_share
        transcript = BULK_MAGIC + ticket.ticket_id + shares
        return HKDF(SHA256(), SHA256.digest_size, salt=ticket.key, info=transcript).derive(shared_secret)


class _RecordCipher(NamedTuple):
    key: bytes
    nonce: bytes
    aead: AESGCM

    def create_streaming_cipher(self) -> Cipher[modes.GCM]:
        return Cipher(algorithms.AES(self.key), modes.GCM(self.nonce))


def _iter_ciphers(connection_key: bytes, is_from_store: bool) -> Iterator[_RecordCipher]:
    for key_index in itertools.count():
        key = hmac.digest(connection_key, _KEY_CONTEXT.pack(is_from_store, key_index), "sha256")
        aead = AESGCM(key)
        for record_index in range(key_index * _RECORDS_PER_KEY, (key_index + 1) * _RECORDS_PER_KEY):
            yield _RecordCipher(key, record_index.to_bytes(_NONCE_BYTES, "little"), aead)


class RecordEncoder:
    def __init__(self, connection_key: bytes, is_from_store: bool) -> None:
        self._ciphers = _iter_ciphers(connection_key, is_from_store)

    def iter_pieces(
        self,
        frames: collections.deque[BlobData],
        scratch: memoryview,
        get_max_bytes: Callable[[], int] = lambda: sys.maxsize,
    ) -> Iterator[memoryview]:
        """Take `frames` until none is left, and yield their records in pieces.

        Each piece is encrypted into `scratch` when it is requested. Records share a piece, because every
        system call may wake the receiver and a relay. `get_max_bytes` limits the piece that is requested.
        """

        def compute_capacity() -> int:
            return min(len(scratch), get_max_bytes()) - TAG_BYTES

        length, capacity = 0, compute_capacity()
        while frames:
            if (
                length
                and length + RECORD_HEADER.size + min(len(frames[0]), _MAX_SMALL_FRAME_BYTES) > capacity
            ):
                yield scratch[:length]
                length, capacity = 0, compute_capacity()
            frame, cipher = frames.popleft(), next(self._ciphers)
            is_small = len(frame) <= min(_MAX_SMALL_FRAME_BYTES, capacity - RECORD_HEADER.size)
            if is_small and not isinstance(frame, BufferList):
                header = RECORD_HEADER.pack(len(frame), 0)
                length = _append_bytes(
                    scratch, length, header + cipher.aead.encrypt(cipher.nonce, frame, header)
                )
                continue
            parts = list(frame.iter_parts()) if isinstance(frame, BufferList) else [memoryview(frame)]
            part_lengths = [*map(len, parts), 0]
            payload_offset = sum(part_lengths[: part_lengths.index(max(part_lengths))])
            header = RECORD_HEADER.pack(len(frame), payload_offset % ALIGNMENT_BYTES)
            encryptor = cipher.create_streaming_cipher().encryptor()
            encryptor.authenticate_additional_data(header)
            length = _append_bytes(scratch, length, header)
            for part in parts:
                while part:
                    if length == capacity:
                        yield scratch[:length]
                        length, capacity = 0, compute_capacity()
                    byte_count = encryptor.update_into(part[: capacity - length], scratch[length:])
                    length, part = length + byte_count, part[byte_count:]
            encryptor.finalize()
            length = _append_bytes(scratch, length, encryptor.tag)
        yield scratch[:length]


def _append_bytes(buffer: memoryview, length: int, data: bytes) -> int:
    buffer[length : length + len(data)] = data
    return length + len(data)


class RecordDecoder:
    """Decrypts bytes into their frame's buffer as they arrive, and returns only authenticated frames."""

    def __init__(self, connection_key: bytes, is_from_store: bool, pool: BufferPool) -> None:
        self._ciphers = _iter_ciphers(connection_key, is_from_store)
        self._pool = pool
        self._decryptor: AEADDecryptionContext | None = None  # None until the header is complete.
        self._field = b""  # The received part of the header or the tag.
        self._frame = self._unfilled_part = memoryview(b"")

    @property
    def incomplete_byte_count(self) -> int:
        """The full size of the frame that is arriving."""
        return len(self._frame)

    @property
    def missing_byte_count(self) -> int:
        """Of the record that is arriving, or 0 until its header is complete."""
        return len(self._unfilled_part) + TAG_BYTES - len(self._field) if self._decryptor else 0

    def decode_frame(self, data: memoryview, max_frame_bytes: int) -> tuple[memoryview | None, memoryview]:
        """Return the frame that `data` completes, if any, and the rest of `data`. Raise ConnectionError."""
        try:
            return self._decrypt_bytes(data, max_frame_bytes)
        except InvalidTag:
            raise ConnectionError("a record of the bulk connection failed authentication") from None

    def _decrypt_bytes(self, data: memoryview, max_frame_bytes: int) -> tuple[memoryview | None, memoryview]:
        if self._decryptor is None:
            header, data = self._read_field(data, RECORD_HEADER.size)
            if header is None:
                return None, data
            frame_length, payload_offset = RECORD_HEADER.unpack(header)
            if frame_length > max_frame_bytes:
                raise ConnectionError(f"a record has {frame_length=}, which exceeds {max_frame_bytes=}")
            cipher, stop = next(self._ciphers), frame_length + TAG_BYTES
            if frame_length <= _MAX_SMALL_FRAME_BYTES and stop <= len(data):
                return memoryview(cipher.aead.decrypt(cipher.nonce, data[:stop], header)), data[stop:]
            self._frame = self._unfilled_part = self._allocate_frame(frame_length, payload_offset)
            self._decryptor = cipher.create_streaming_cipher().decryptor()
            self._decryptor.authenticate_additional_data(header)
        if self._unfilled_part and data:
            byte_count = self._decryptor.update_into(data[: len(self._unfilled_part)], self._unfilled_part)
            data, self._unfilled_part = data[byte_count:], self._unfilled_part[byte_count:]
        tag, data = self._read_field(data, TAG_BYTES)
        if tag is None:
            return None, data
        self._decryptor.finalize_with_tag(tag)
        frame, self._decryptor = self._frame.toreadonly(), None
        self._frame = self._unfilled_part = memoryview(b"")
        return frame, data

    def _read_field(self, data: memoryview, byte_count: int) -> tuple[bytes | None, memoryview]:
        missing_count = byte_count - len(self._field)
        field = self._field + data[:missing_count]
        is_complete = len(field) == byte_count
        self._field = b"" if is_complete else field
        return field if is_complete else None, data[missing_count:]

    def _allocate_frame(self, frame_length: int, payload_offset: int) -> memoryview:
        if frame_length < MIN_PAYLOAD_BYTES:
            return memoryview(bytearray(frame_length))
        padding_bytes = -payload_offset % ALIGNMENT_BYTES
        return self._pool.allocate_buffer(padding_bytes + frame_length)[padding_bytes:]
