"""Reading the ledger's list of accepted updates, and sizing batches of their blobs."""

from collections.abc import Mapping

from bodega.aggregation.folding import count_state_bytes
from bodega.protocol.errors import InvariantError
from bodega.protocol.ledger_messages import AcceptedUpdate, ListUpdates
from bodega.protocol.manifest import Aggregation, TensorSpec
from bodega.protocol.store_messages import MAX_BATCH_BLOBS, MAX_BATCH_BYTES
from bodega.protocol.tensors import count_tensor_bytes
from bodega.transport.router import Router
from bodega.transport.store_calls import get_store_caller

LIST_PAGE_UPDATES = 4096

_HEADER_BYTES_PER_TENSOR = 128
_MAX_METADATA_BYTES = 4096
_MAX_BATCHED_UPDATE_BYTES = 2**18


def estimate_update_bytes(schema: Mapping[str, TensorSpec]) -> int:
    return count_tensor_bytes(schema) + _HEADER_BYTES_PER_TENSOR * (len(schema) + 1) + sum(map(len, schema))


def estimate_version_bytes(schema: Mapping[str, TensorSpec], aggregation: Aggregation) -> int:
    return estimate_update_bytes(schema) + count_state_bytes(schema, aggregation)


def compute_max_update_bytes(schema: Mapping[str, TensorSpec]) -> int:
    """Limit the header, because the aggregator sizes its batches by the estimate."""
    tensor_byte_count = count_tensor_bytes(schema)
    return tensor_byte_count + 8 * (estimate_update_bytes(schema) - tensor_byte_count) + _MAX_METADATA_BYTES


def compute_batch_size(update_byte_count: int) -> int:
    """Return how many updates to fetch with one ReadBlobs, or 1 if they are too large for it."""
    if update_byte_count > _MAX_BATCHED_UPDATE_BYTES:
        return 1
    return min(MAX_BATCH_BLOBS, MAX_BATCH_BYTES // update_byte_count)


async def list_updates(
    router: Router,
    after_update_number: int,
    max_count: int,
    wait_seconds: float = 0.0,
    omit_deferred: bool = False,
) -> list[AcceptedUpdate]:
    """Return up to `max_count` consecutive updates, waiting up to `wait_seconds` for the first."""
    updates: list[AcceptedUpdate] = []
    while (page_size := min(LIST_PAGE_UPDATES, max_count - len(updates))) > 0:
        last_number = after_update_number + len(updates)
        page = await get_store_caller(router).call_ledger(
            ListUpdates(last_number, page_size, 0.0 if updates else wait_seconds, omit_deferred)
        )
        for expected_number, update in enumerate(page, last_number + 1):
            if update.update_number != expected_number:
                raise InvariantError(f"the ledger listed {update.update_number=}, expected {expected_number}")
        updates += page
        if len(page) < page_size:
            break
    return updates
