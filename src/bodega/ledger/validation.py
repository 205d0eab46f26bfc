"""The checks of what clients and aggregators relay. They need the receipt key, not the log."""

import hmac

from bodega.ledger.commands import AcceptCommand
from bodega.ledger.ranges import count_offsets
from bodega.protocol.blobs import BlobReceipt, format_update_blob_name
from bodega.protocol.config import NodeConfig
from bodega.protocol.errors import AccessDeniedError, InputError
from bodega.protocol.ledger_messages import AcceptUpdate, ReceiptSummary
from bodega.protocol.limits import MAX_UPDATE_RECORDS
from bodega.protocol.receipts import is_valid_blob_receipt, sign_claims
from bodega.protocol.store_messages import BlobKey
from bodega.protocol.topology import Topology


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
        record_count += count_offsets(claims.ranges, granted_count)
        shard_ranges[claims.shard] = claims.ranges
    if not 1 <= record_count <= MAX_UPDATE_RECORDS:
        raise InputError(f"update has {record_count} records, expected 1 to {MAX_UPDATE_RECORDS}")
    return AcceptCommand(
        session_id=request.session_id,
        member_number=member_number,
        update_id=request.update_id,
        base_version=request.base_version,
        record_count=record_count,
        digest=request.digest,
        shard_ranges=shard_ranges,
    )


def summarize_update_receipts(
    config: NodeConfig, topology: Topology, request: AcceptUpdate
) -> ReceiptSummary | None:
    blob_name = format_update_blob_name(request.session_id, request.update_id)
    return summarize_receipts(config, topology, (blob_name, request.digest), request.blob_receipts)


def summarize_receipts(
    config: NodeConfig, topology: Topology, key: BlobKey, receipts: list[BlobReceipt]
) -> ReceiptSummary | None:
    """Return None unless `receipts` are from a majority of the blob's stores."""
    stores = topology.get_blob_stores(key[0])
    summary = ReceiptSummary(len(stores) // 2 + 1, {})
    for receipt in receipts:
        if not is_valid_blob_receipt(config.receipt_key, key, receipt):
            raise AccessDeniedError(f"a store's receipt is not valid for blob {key[0]}")
        if receipt.store in stores:
            summary.incarnations[receipt.store] = receipt.incarnation
    return summary if len(summary.incarnations) >= summary.majority_count else None
