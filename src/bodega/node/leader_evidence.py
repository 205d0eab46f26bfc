"""Tests run parameters against the answers of a ledger leader of release 0.4.0, which cannot report its own.

The checks raise ConfigMismatchError for a contradiction.
"""

import asyncio
import contextlib
from typing import TYPE_CHECKING

from bodega.node.layout import get_config_path
from bodega.node.model_evidence import check_run_results
from bodega.protocol.errors import BodegaError
from bodega.protocol.ledger_messages import GetAggregationState, GetLedgerSummary, ListUpdates
from bodega.protocol.run_parameters import create_mismatch_error
from bodega.protocol.timeouts import FAILOVER_SECONDS
from bodega.transport.service import ServiceContext

if TYPE_CHECKING:  # Only a registry loads the ledger.
    from bodega.ledger.service import LedgerService

LEADER_TIMEOUT_SECONDS = FAILOVER_SECONDS
_APPLY_POLL_SECONDS = 0.1


async def check_newest_results(context: ServiceContext) -> bool:
    """Compare with the newest model version and update. Return False if the leader did not answer."""
    try:
        state = await context.router.call_leader(GetAggregationState(), LEADER_TIMEOUT_SECONDS)
        request = ListUpdates(max(0, state.accepted_count - 1), max_count=1)
        updates = await context.router.call_leader(request, LEADER_TIMEOUT_SECONDS)
    except BodegaError:
        return False
    check_run_results(context, state.model, updates)
    return True


async def check_ledger_replica(
    context: ServiceContext, ledger: "LedgerService", leader_name: str | None
) -> None:
    """Compare a follower with its leader, unless it does not catch up within LEADER_TIMEOUT_SECONDS."""
    difference, manifest = None, context.config.manifest
    with contextlib.suppress(BodegaError, TimeoutError), ledger.start_comparison() as comparison:
        async with asyncio.timeout(LEADER_TIMEOUT_SECONDS):
            summary = await context.router.call_leader(GetLedgerSummary())
            later_state = await context.router.call_leader(GetAggregationState())
            while ledger.applied_index < later_state.mark.log_index:
                await asyncio.sleep(_APPLY_POLL_SECONDS)
        difference = comparison.find_difference(summary) if ledger.contains_mark(later_state.mark) else None
    if difference:
        raise create_mismatch_error(
            get_config_path(context.node_directory),
            f"{manifest.lease_seconds=}, {manifest.progress_timeout_seconds=} and "
            f"{manifest.initial_model_norm=}, with which the ledger computes {difference} "
            f"(the edit may be on the node of the ledger's leader, {leader_name})",
        )
