"""Receipts: MACs by which shards and stores vouch to the ledger for what a client relays."""

import hashlib

import msgspec

RECEIPT_BYTES = 16


def sign_claims(receipt_key: bytes, session_id: int, shard: int, granted_count: int) -> bytes:
    """Vouch that `shard` has committed grants of offsets 0 to `granted_count` - 1 to the session."""
    return _compute_mac(receipt_key, ("claims", session_id, shard, granted_count))


def sign_blob(receipt_key: bytes, store: str, blob_name: str, digest: bytes) -> bytes:
    """Vouch that `store` holds a durable, validated copy of the blob."""
    return _compute_mac(receipt_key, ("blob", store, blob_name, digest))


def _compute_mac(receipt_key: bytes, statement: tuple[object, ...]) -> bytes:
    return hashlib.blake2b(
        msgspec.msgpack.encode(statement), key=receipt_key, digest_size=RECEIPT_BYTES
    ).digest()
