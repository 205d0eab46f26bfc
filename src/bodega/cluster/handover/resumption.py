"""Releases a sealed run. That is a handover backwards, from its successor."""

import asyncio
import logging
from collections.abc import Collection

from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.handover.directories import (
    open_old_run,
    read_cached_state,
    record_resumption,
    record_successor,
)
from bodega.cluster.handover.inheritance import list_resumption_losses
from bodega.cluster.handover.old_runs import Handover, RunState, read_run
from bodega.cluster.handover.seal import release_seal
from bodega.cluster.run_records import RecordFile, add_record
from bodega.cluster.temporary_ledger import has_never_started, write_seal_markers
from bodega.protocol.errors import ConflictError, InputError, RequestRefusedError

logger = logging.getLogger(__name__)


def resume_run(
    cluster: ClusterDirectory, successor: ClusterDirectory | None, abandoned_ids: Collection[str]
) -> None:
    """Seal the run of `successor`, and release `cluster`. The operator accepts the loss of `abandoned_ids`.

    The two clusters may have the same addresses, so they are opened one after the other.
    """
    with open_old_run(cluster) as old_run:
        resumed = asyncio.run(read_run(old_run))
    if resumed.ledger is None:
        raise RequestRefusedError(f"the ledger of {cluster.path} {resumed.problem}; nothing was changed")
    released_ids = set(abandoned_ids)
    if successor is not None:
        state = read_cached_state(successor)
        if state.run_id not in resumed.seal.successor_ids | resumed.seal.abandoned_ids:
            raise InputError(f"run {state.run_id} in {successor.path} has not replaced run {resumed.run_id}")
        released_ids |= resumed.seal.successor_ids & {state.run_id, *state.predecessor_ids}
    if missing_ids := sorted(resumed.seal.successor_ids - released_ids):
        raise InputError(
            f"run {', '.join(missing_ids)} has replaced this one, which lacks the revocations and exclusions "
            "that were made there. A backup that it has written keeps its lifts. Pass its directory as "
            "--successor. If that is deleted, accept this "
            f"with {' '.join(f'--abandon {run_id}' for run_id in missing_ids)}"
        )
    if successor is not None:
        _seal_successor(successor, resumed, abandoned_ids)

    async def release_run() -> None:
        async with cluster.connect_as_operator() as router:
            seal = await release_seal(router, resumed.seal.create_releases(released_ids))
        if seal.successor_ids:
            raise ConflictError(f"run {', '.join(sorted(seal.successor_ids))} has just replaced this one")

    with open_old_run(cluster) as old_run:
        if old_run.connect is None:
            raise RequestRefusedError(f"the ledger of {cluster.path} {old_run.cached_state.problem}")
        asyncio.run(release_run())
    record_resumption(cluster, (resumed.seal.successor_ids | resumed.seal.abandoned_ids) & set(abandoned_ids))


def _seal_successor(successor: ClusterDirectory, resumed: RunState, abandoned_ids: Collection[str]) -> None:
    def check_losses(state: RunState, is_complete: bool) -> None:
        losses = list_resumption_losses(resumed, state)
        if not is_complete:
            cause = "a shard does not answer" if state.ledger else f"its ledger {state.problem}"
            losses.append(f"any revocation or exclusion of run {state.run_id} can be lost: {cause}")
        if losses and state.run_id not in abandoned_ids:
            raise InputError(
                "".join(f"{loss}.\n" for loss in losses)
                + "To keep those changes, go back with `bodega restore --previous-run` instead. To accept "
                f"their loss, add --abandon {state.run_id}"
            )
        for loss in losses:
            logger.warning("%s", loss)

    if has_never_started(successor):  # Only its directory can have changes, and its addresses may be in use.
        check_losses(read_cached_state(successor), is_complete=True)
        add_record(successor, RecordFile.SUCCESSORS, resumed.run_id)
        write_seal_markers(successor)
        return
    was_stopped = successor.is_stopped_or_lost()
    with open_old_run(successor) as old_run:
        handover = Handover(resumed.run_id, [old_run])
        (state,) = asyncio.run(handover.read_runs())
        if state.run_id not in abandoned_ids:
            check_losses(state, state.has_all_exclusions)
        try:
            (state,) = asyncio.run(handover.seal_runs([state.run_id]))
            check_losses(state, state.has_all_exclusions)
        except BaseException:
            asyncio.run(handover.release_runs())
            raise
    if successor.is_directory:
        record_successor(successor, state, resumed.run_id, was_stopped)
