"""Gets the ledger's verdict on an update: in one round trip if it is small, else after an upload."""

import asyncio

import msgspec

from bodega.protocol.blobs import format_update_blob_name
from bodega.protocol.buffers import BlobData
from bodega.protocol.errors import (
    BodegaError,
    ConflictError,
    OutcomeUnknownError,
    RetryableError,
    SessionExpiredError,
)
from bodega.protocol.ledger_messages import AcceptUpdate, Rejection, SubmitUpdate, Verdict
from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES
from bodega.transport.blobs import (
    RECEIPT_TIMEOUT_SECONDS,
    rank_upload_stores,
    upload_blob,
)
from bodega.transport.router import Router
from bodega.transport.store_calls import get_store_caller

_CONFLICT_DELAY_SECONDS = 0.1


async def request_verdict(router: Router, request: AcceptUpdate, update: BlobData) -> Verdict:
    """Retry until there is a verdict. `request` has the digest of `update`, and no receipts yet."""
    blob_name = format_update_blob_name(request.session_id, request.update_id)
    is_ledger_asked = False
    if len(update) + sum(len(claims.ranges) for claims in request.claims) <= MAX_BLOB_CHUNK_BYTES:
        is_ledger_asked = True
        verdict, request = await _submit_through_store(router, blob_name, request, bytes(update))
        if verdict is not None:
            return verdict
    while True:
        try:
            if not request.blob_receipts:
                blob = await upload_blob(router, blob_name, update, request.digest)
                request = msgspec.structs.replace(request, blob_receipts=blob.receipts)
        except SessionExpiredError:
            if not is_ledger_asked:  # Otherwise only the ledger knows the verdict.
                return Verdict(accepted=False, rejection=Rejection.SESSION_EXPIRED)
        is_ledger_asked = True
        try:
            return await router.call_leader(request, RECEIPT_TIMEOUT_SECONDS)
        except OutcomeUnknownError:
            pass
        except ConflictError:
            await asyncio.sleep(_CONFLICT_DELAY_SECONDS)
            await router.refresh_topology()
        request = msgspec.structs.replace(request, blob_receipts=[])


async def _submit_through_store(
    router: Router, blob_name: str, request: AcceptUpdate, data: bytes
) -> tuple[Verdict | None, AcceptUpdate]:
    """Make one attempt. Return the verdict if there is one, and `request` with any receipts."""
    caller = get_store_caller(router)
    store = caller.sort_stores(rank_upload_stores(router.topology, blob_name, len(data)))[0]
    observe_call = router.runtime.observe_call
    # To a recorded history, this is an attempt of `request`.
    report_outcome = observe_call(request) if observe_call else lambda _: None
    unknown_outcome = OutcomeUnknownError(f"{store} gave no verdict")
    try:
        result = await caller.start_call(store, SubmitUpdate(request, data))
    except BodegaError as error:
        report_outcome(unknown_outcome if isinstance(error, RetryableError) else error)
        if not isinstance(error, RetryableError | SessionExpiredError):
            raise
        return None, request
    report_outcome(result.verdict or unknown_outcome)
    return result.verdict, msgspec.structs.replace(request, blob_receipts=result.blob_receipts)
