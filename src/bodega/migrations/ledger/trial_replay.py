"""Tests configured timeouts against a ledger that an earlier release wrote without storing them.

The leader built each entry from its own state, so the entries imply facts about that state. A replay in
memory with the leader's timeouts never contradicts those facts; one with other timeouts usually does.
"""

import heapq
from collections.abc import Sequence

from bodega.ledger.commands import (
    AcceptCommand,
    ClusterVersionCommand,
    Command,
    Opening,
    PublishCommand,
    TaskCommand,
    TickCommand,
    TimelineCommand,
)
from bodega.ledger.state import LedgerState, may_be_truncated
from bodega.protocol.history import HistoryMark
from bodega.protocol.ledger_messages import Lease
from bodega.protocol.run.manifest import Aggregation, RunManifest
from bodega.protocol.run.run_parameters import ShardPosition

# A deadline that was renewed before the checkpoint explains one tick, and the replay cannot know it.
_MAX_UNEXPLAINED_TICK_COUNT = 2


def find_contradiction(
    state: LedgerState, commands: Sequence[tuple[int, Command]], shard_positions: Sequence[ShardPosition]
) -> str | None:
    """Replay `commands`, the log with its indexes, on `state`, which is a checkpoint and is not saved."""
    if state.live.settings is not None:  # The checkpoint has its own timeouts.
        return None
    positions = {position.mark: position for position in shard_positions}
    checkpoint_index = state.live.applied_index
    return _check_deadlines(
        state, [command for index, command in commands if index <= checkpoint_index]
    ) or _check_replay(
        state, [(index, command) for index, command in commands if index > checkpoint_index], positions
    )


def infer_other_aggregation(
    manifest: RunManifest, commands: Sequence[tuple[int, Command]]
) -> Aggregation | None:
    """Return the rule that the log implies, if it is not the manifest's. Only `mean` runs report tasks."""
    is_mean = manifest.aggregation == Aggregation.MEAN
    if manifest.initial_model_digest and manifest.has_fixed_buffers == is_mean:  # As 0.4.0 wrote them.
        return None
    if any(isinstance(command, TaskCommand) for _, command in commands):
        return None if is_mean else Aggregation.MEAN
    # Format 1 had neither task reports nor `receipt_stores`.
    has_updates = any(
        isinstance(command, AcceptCommand) and command.receipt_stores for _, command in commands
    )
    return Aggregation.SUM if is_mean and has_updates else None


def _check_deadlines(state: LedgerState, applied_commands: list[Command]) -> str | None:
    live = state.live
    for session_id, session in live.sessions.items():
        if (remaining_ms := session.deadline_ms - live.time_ms) > state.lease_ms:
            return f"session {session_id} has {remaining_ms / 1000:.1f} s of its lease left"
    ticks = [command for command in applied_commands if isinstance(command, TickCommand)]
    time_ms = live.time_ms - sum(tick.elapsed_ms for tick in ticks)
    revoked_members = live.control.revoked_members if live.control else []
    last_progress: dict[int, int] = {}  # By session id.
    granted_ms = state.lease_ms
    for tick in ticks:
        time_ms += tick.elapsed_ms
        for request in tick.lease_requests:
            if isinstance(request, Opening) or (renewed := live.sessions.get(request.session_id)) is None:
                continue
            if request.member_number != renewed.member_number or request.member_number in revoked_members:
                continue
            # A renewal that reports progress is granted with any progress timeout.
            if last_progress.get(request.session_id, request.progress) != request.progress:
                start_ms = time_ms if request.send_time_ms is None else min(time_ms, request.send_time_ms)
                granted_ms = min(granted_ms, renewed.deadline_ms - start_ms)
            last_progress[request.session_id] = request.progress
    return f"a renewal was granted at most {granted_ms / 1000:.1f} s" if granted_ms < state.lease_ms else None


def _is_consistent(state: LedgerState, position: ShardPosition) -> bool:
    if position.may_be_truncated and position.ledger_position < state.live.position:
        return any(may_be_truncated(state.read_events(shard, 0)) for shard in range(len(state.live.feeds)))
    return position.ledger_position == state.live.position


def _check_replay(
    state: LedgerState, commands: list[tuple[int, Command]], positions: dict[HistoryMark, ShardPosition]
) -> str | None:
    live, unexplained_tick_count = state.live, 0
    # Every value that the leader's lower bound of the deadlines may have had, as a heap.
    deadlines = sorted([live.time_ms, *(session.deadline_ms for session in live.sessions.values())])
    for index, command in commands:
        if isinstance(command, ClusterVersionCommand) and command.settings is not None:
            return None if command.settings == state.settings else f"entry {index} has {command.settings}"
        if isinstance(command, PublishCommand) and command.model.last_update_number > live.update_count:
            return (
                f"entry {index} publishes update {command.model.last_update_number}, "
                f"and the replay accepts only {live.update_count} updates"
            )
        if isinstance(command, TickCommand):
            if (position := max(command.feed_cursors.values(), default=0)) > live.position:
                return f"entry {index} confirms event {position}, and the replay has only {live.position}"
            passes_deadline = False
            while deadlines and deadlines[0] < live.time_ms + command.elapsed_ms:
                passes_deadline = True
                heapq.heappop(deadlines)
            # Release 0.1.0 logged every tick. Later ones log a tick without requests only when it is due.
            if live.has_left_format_1 and command.elapsed_ms and not command.lease_requests:
                unexplained_tick_count += not (passes_deadline or state.is_tick_due(command.elapsed_ms))
            if unexplained_tick_count > _MAX_UNEXPLAINED_TICK_COUNT:
                return f"the ticks up to entry {index} are those of a shorter lease"
        result = state.apply_command(index, command)
        # Releases before 0.4.0 built their batches by other rules.
        if (
            live.rule_version >= 4
            and (evidence := positions.get(live.get_mark()))
            and not _is_consistent(state, evidence)
        ):
            count = evidence.ledger_position
            return f"a shard has received {count} events by entry {index}, and the replay has {live.position}"
        for lease in result if isinstance(result, list) else ():
            if isinstance(lease, Lease) and (session := live.sessions.get(lease.session_id)):
                heapq.heappush(deadlines, session.deadline_ms)
        if isinstance(command, TimelineCommand) or not live.sessions:
            heapq.heappush(deadlines, live.time_ms)
    return None
