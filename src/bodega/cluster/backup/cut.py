"""Fetches a cut from the ledger's leader; see ledger/leader/cuts.py."""

import asyncio
from typing import NamedTuple

import msgspec

from bodega.ledger.live_state import LiveState
from bodega.protocol.digests import hash_blob
from bodega.protocol.errors import OutcomeUnknownError
from bodega.protocol.history import HistoryMark
from bodega.protocol.ledger_messages import (
    GetAggregationState,
    GetModelVersion,
    ModelVersion,
    WatchControlState,
)
from bodega.protocol.run.backup_messages import LedgerCutPage, ReadLedgerCut
from bodega.transport.router import Router

STALL_TIMEOUT_SECONDS = 60.0  # A backup fails after this long without progress.
_MODEL_WAIT_SECONDS = 5.0


class Cut(NamedTuple):
    state: LiveState
    model: ModelVersion  # It ends at `state.update_count`.
    mark: HistoryMark


async def fetch_cut(router: Router) -> Cut:
    if control := await router.call_leader(WatchControlState(-1), STALL_TIMEOUT_SECONDS):
        router.update_topology(control.topology)
    cut_id, start_time = router.runtime.random.randrange(2**53), asyncio.get_running_loop().time()
    while True:
        page = await router.call_leader(ReadLedgerCut(cut_id), STALL_TIMEOUT_SECONDS)
        if page.model is None:
            await _wait_for_model(router, page.update_number, start_time)
        elif state := await _read_state(router, cut_id, page, STALL_TIMEOUT_SECONDS):
            return Cut(state, page.model, page.mark)


async def fetch_ledger_state(router: Router, timeout_seconds: float) -> LiveState:
    """Return the state of a new cut, without waiting for its model version."""
    cut_id = router.runtime.random.randrange(2**53)
    while True:
        page = await router.call_leader(ReadLedgerCut(cut_id), timeout_seconds)
        if state := await _read_state(router, cut_id, page, timeout_seconds):
            return state


async def _read_state(
    router: Router, cut_id: int, first_page: LedgerCutPage, timeout_seconds: float
) -> LiveState | None:
    """Return None if a new leader has created another cut meanwhile."""
    data, page = b"", first_page
    while page.data:
        data += page.data
        page = await router.call_leader(ReadLedgerCut(cut_id, len(data)), timeout_seconds)
    is_intact = hash_blob(data) == first_page.state_digest
    return msgspec.msgpack.decode(data, type=LiveState) if is_intact else None


async def _wait_for_model(router: Router, update_number: int, start_time: float) -> None:
    """Wait briefly, which makes the aggregator publish at once. Raise OutcomeUnknownError in a stall."""
    await router.call_leader(GetModelVersion(update_number, _MODEL_WAIT_SECONDS), STALL_TIMEOUT_SECONDS)
    state = await router.call_leader(GetAggregationState(), STALL_TIMEOUT_SECONDS)
    if min(state.idle_seconds, asyncio.get_running_loop().time() - start_time) > STALL_TIMEOUT_SECONDS:
        raise OutcomeUnknownError(
            f"the backup needs a model version with update {update_number}, but aggregation has stalled at "
            f"update {state.aggregated_count}; see `bodega status`"
        )
