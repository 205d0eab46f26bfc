"""The format of a chunk in an HTTP cache: the blob's size (uint64), then the chunk under AES-256-GCM.

A blob's name contains its digest, so one key and nonce never encrypt two different chunks.
"""

import hmac

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from bodega.protocol.errors import CorruptionError
from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES
from bodega.protocol.stores.cache_messages import CacheKeys
from bodega.protocol.stores.store_messages import BlobChunk

_HEADER_BYTES, _NONCE_BYTES, _TAG_BYTES = 8, 12, 16
MAX_OBJECT_BYTES = _HEADER_BYTES + MAX_BLOB_CHUNK_BYTES + _TAG_BYTES


def derive_cache_keys(receipt_key: bytes, blob_name: str) -> CacheKeys:
    token, key = (
        hmac.digest(receipt_key, f"cache {purpose} {blob_name}".encode(), "sha256")
        for purpose in ("token", "key")
    )
    return CacheKeys(token, key)


def encrypt_chunk(keys: CacheKeys, chunk_index: int, chunk: BlobChunk) -> bytes:
    header = chunk.byte_count.to_bytes(_HEADER_BYTES, "little")
    return header + AESGCM(keys.key).encrypt(chunk_index.to_bytes(_NONCE_BYTES, "little"), chunk.data, header)


def decrypt_chunk(keys: CacheKeys, chunk_index: int, body: memoryview) -> BlobChunk:
    header, nonce = bytes(body[:_HEADER_BYTES]), chunk_index.to_bytes(_NONCE_BYTES, "little")
    try:
        data = AESGCM(keys.key).decrypt(nonce, body[_HEADER_BYTES:], header)
    except InvalidTag:
        raise CorruptionError(f"the object of {chunk_index=} failed authentication") from None
    return BlobChunk(int.from_bytes(header, "little"), memoryview(data))
