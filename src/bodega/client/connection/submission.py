"""Gets the ledger's verdict on an update. The request travels with the last chunk of its upload."""

import asyncio

import msgspec

from bodega.protocol.blobs import format_update_blob_name
from bodega.protocol.errors import ConflictError, OutcomeUnknownError, SessionExpiredError
from bodega.protocol.ledger_messages import AcceptUpdate, Verdict
from bodega.protocol.stores.buffers import BlobData
from bodega.transport.blobs import RECEIPT_TIMEOUT_SECONDS
from bodega.transport.router import Router
from bodega.transport.uploads import Upload

_CONFLICT_DELAY_SECONDS = 0.1
_MAX_ATTACHED_RANGE_BYTES = 2**18  # So that the request fits in one frame with a chunk.


async def request_verdict(
    router: Router, request: AcceptUpdate, update: BlobData, slack_seconds: float = 0.0
) -> Verdict:
    """Retry until there is a verdict. `request` has the digest of `update`, and no receipts yet."""
    if observe_update := router.runtime.observe_update:
        observe_update(request.digest, update)
    blob_name = format_update_blob_name(request.session_id, request.update_id)
    is_attached = sum(len(c.ranges) + len(c.offsets) for c in request.claims) <= _MAX_ATTACHED_RANGE_BYTES
    upload = Upload(
        router, blob_name, request.digest, update, request if is_attached else None, slack_seconds
    )
    while True:
        try:
            progress = await upload.run()
            if progress.verdict is not None:
                return progress.verdict
            receipts, is_query = progress.receipts, not progress.receipts
        except SessionExpiredError:  # Only the ledger knows whether an earlier attempt was accepted.
            receipts, is_query = [], False
        # A gateway holds this call through an election, whereas a store would hold a chunk's memory.
        try:
            return await router.call_leader(
                msgspec.structs.replace(request, blob_receipts=receipts), RECEIPT_TIMEOUT_SECONDS
            )
        except OutcomeUnknownError:
            upload.unknown_verdict_count += 1
        except ConflictError:
            if not is_query:  # A query's conflict only means that no earlier attempt was accepted.
                await asyncio.sleep(_CONFLICT_DELAY_SECONDS)
                await router.refresh_topology()
