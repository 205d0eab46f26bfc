"""Points of the ledger's history, by which members and shards detect that it was rolled back.

A cluster that is restored from a copy cannot see that by itself, and it reuses positions, session ids and log
indexes. So each leader of the ledger starts a timeline with a random id. A mark that was given out after the
copy names either a timeline that the restored ledger lacks, or an index past the end that it has for it.
"""

import msgspec

from bodega.protocol.request import Count


class HistoryMark(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The default is the start of the run, which every history contains."""

    timeline_id: Count = 0
    log_index: Count = 0  # Of the ledger's Raft log.


START_MARK = HistoryMark()
