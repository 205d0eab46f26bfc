"""Receipts: MACs by which shards and stores vouch to the ledger for what a client relays."""

import hashlib
import hmac

import msgspec

from bodega.protocol.blobs import BlobReceipt

RECEIPT_BYTES = 16


def sign_claims(receipt_key: bytes, session_id: int, shard: int, granted_count: int) -> bytes:
    """Vouch that `shard` has committed grants of offsets 0 to `granted_count` - 1 to the session."""
    return compute_mac(receipt_key, ("claims", session_id, shard, granted_count))


def sign_blob(
    receipt_key: bytes,
    key: tuple[str, bytes],
    store: str,
    incarnation: bytes,
    norms: tuple[float, ...] = (),
) -> BlobReceipt:
    """`key` is the blob's name and digest. Missing `norms` are 0."""
    norm, buffer_norm, integer_norm, *_ = *norms, 0.0, 0.0, 0.0
    mac = compute_mac(receipt_key, ("blob", *key, store, incarnation, norm, buffer_norm, integer_norm))
    return BlobReceipt(store, incarnation, norm, buffer_norm, mac, integer_norm)


def is_valid_blob_receipt(receipt_key: bytes, key: tuple[str, bytes], receipt: BlobReceipt) -> bool:
    norms = receipt.norm, receipt.buffer_norm, receipt.integer_norm
    expected = sign_blob(receipt_key, key, receipt.store, receipt.incarnation, norms)
    return hmac.compare_digest(receipt.mac, expected.mac)


def compute_mac(receipt_key: bytes, statement: tuple[object, ...]) -> bytes:
    return hashlib.blake2b(
        msgspec.msgpack.encode(statement), key=receipt_key, digest_size=RECEIPT_BYTES
    ).digest()
