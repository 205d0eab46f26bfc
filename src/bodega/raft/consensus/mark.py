"""The high-water mark, with which a restarted replica can prove that its disk is not old.

The driver keeps the mark in memory that outlives the process, and saves it before it sends a message or
applies an entry. So no vote, acknowledgement or commit from this machine is ahead of it. A log that reaches
the mark's position has every committed entry that the replica held, wherever its directory came from.

The mark says nothing about a period in which the replica ran on another machine, or without a mark. Such a
start has no proof, so it polls its peers and begins a new *lineage*, which they record. A proof therefore
also needs enough peers to confirm that the mark's lineage is the latest that they know.

A mark that is ahead of every voter's log proves the opposite: the disks were rolled back.
"""

import msgspec

from bodega.raft.messages import LogPosition, PollRequest


class HighWaterMark(msgspec.Struct, array_like=True, gc=False):
    # The incarnation that last recovered without a proof. None until one has; then only the peers are set.
    lineage: int | None = None
    term: int = 0  # The replica may have voted in this term, and in no later one.
    position: LogPosition = (0, 0)  # Of the last durable entry.
    # The lineages that each peer may be continuing.
    peer_lineages: dict[str, tuple[int, ...]] = {}
    # A mark that release 0.4.0 saved lacks the following fields.
    commit_position: LogPosition = (0, 0)  # Of the last entry that the replica knew to be committed.
    run_id: str | None = None

    def observe_poll(self, peer: str, request: PollRequest) -> bool:
        """Return whether the poll's lineage is confirmed. The peer keeps it, or else takes the nonce."""
        if request.lineage is not None and request.lineage in self.peer_lineages.get(peer, ()):
            self.peer_lineages[peer] = (request.nonce, request.lineage)
            return True
        self.peer_lineages[peer] = (request.nonce,)
        return False


def select_mark(saved_mark: HighWaterMark, run_id: str, log_position: LogPosition) -> HighWaterMark:
    """Return the mark to start with. That of an earlier run in the same directory proves no rollback."""
    if saved_mark.run_id == run_id:
        return saved_mark
    if saved_mark.run_id is None and log_position >= saved_mark.position:
        return msgspec.structs.replace(saved_mark, run_id=run_id)
    return HighWaterMark(peer_lineages=saved_mark.peer_lineages, run_id=run_id)
