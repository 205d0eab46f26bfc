"""The checks of what clients and aggregators relay. They need the receipt key, not the log."""

import hmac
import math

from bodega.ledger.commands import AcceptCommand
from bodega.ledger.ranges import count_offsets
from bodega.protocol.blobs import BlobReceipt
from bodega.protocol.config import NodeConfig
from bodega.protocol.errors import AccessDeniedError, InputError
from bodega.protocol.ledger_messages import AcceptUpdate
from bodega.protocol.limits import MAX_UPDATE_RECORDS
from bodega.protocol.receipts import is_valid_blob_receipt, sign_claims
from bodega.protocol.records.offset_ranges import read_ranges
from bodega.protocol.run.manifest import WorkUnit
from bodega.protocol.stores.store_messages import BlobKey

_MAX_WORK_PER_RECORD = 2**24  # Keeps the sums over a run within 64 bits.


def build_accept_command(config: NodeConfig, member_number: int, request: AcceptUpdate) -> AcceptCommand:
    """Check that receipts from the shards cover the update's ranges."""
    shard_ranges: dict[int, bytes] = {}
    record_count = 0
    for claims in request.claims:
        if claims.shard in shard_ranges:
            raise InputError(f"update {request.update_id} lists shard {claims.shard} twice")
        granted_count = claims.receipt.granted_count
        expected_mac = sign_claims(config.receipt_key, request.session_id, claims.shard, granted_count)
        if not hmac.compare_digest(claims.receipt.mac, expected_mac):
            raise AccessDeniedError(f"the receipt of shard {claims.shard} is not valid for this session")
        shard_ranges[claims.shard] = read_ranges(claims)
        record_count += count_offsets(shard_ranges[claims.shard], granted_count)
    if not 1 <= record_count <= MAX_UPDATE_RECORDS:
        raise InputError(f"update has {record_count} records, expected 1 to {MAX_UPDATE_RECORDS}")
    # Sampling has multiplied the norm by about this root; see UpdateValidator.
    norm = max((receipt.norm for receipt in request.blob_receipts), default=0.0) / math.sqrt(
        request.sample_divisor
    )
    return AcceptCommand(
        session_id=request.session_id,
        member_number=member_number,
        update_id=request.update_id,
        base_version=request.base_version,
        record_count=record_count,
        digest=request.digest,
        shard_ranges=shard_ranges,
        norm=norm,
        buffer_norm=max((receipt.buffer_norm for receipt in request.blob_receipts), default=0.0),
        receipt_stores=tuple(dict.fromkeys(receipt.store for receipt in request.blob_receipts)),
        work=limit_work(config, request.work, record_count),
        integer_norm=max((receipt.integer_norm for receipt in request.blob_receipts), default=0.0),
    )


def limit_work(config: NodeConfig, work: int, record_count: int) -> int:
    return (
        min(work, record_count * _MAX_WORK_PER_RECORD) if config.manifest.work_unit == WorkUnit.TOKENS else 0
    )


def verify_receipts(config: NodeConfig, key: BlobKey, receipts: list[BlobReceipt]) -> dict[str, bytes]:
    """Return the incarnation in which each store has vouched for the blob."""
    if not all(is_valid_blob_receipt(config.receipt_key, key, receipt) for receipt in receipts):
        raise AccessDeniedError(f"a store's receipt is not valid for blob {key[0]}")
    return {receipt.store: receipt.incarnation for receipt in receipts}
