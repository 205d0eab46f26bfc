"""The requests with which `bodega backup` reads and records a cut."""

from typing import Annotated

import msgspec

from bodega.protocol.history import HistoryMark
from bodega.protocol.ledger_messages import LedgerRequest, ModelVersion
from bodega.protocol.request import OPERATORS, Count
from bodega.protocol.shard_messages import ShardRequest

DONE_ENTRY_WORD_COUNT = 3  # Little-endian uint64: the two words of a tag, then its update number.
DONE_ENTRY_BYTES = 8 * DONE_ENTRY_WORD_COUNT


class LedgerCutPage(msgspec.Struct):
    update_number: int
    model: ModelVersion | None  # The version that ends exactly at `update_number`, once it is published.
    mark: HistoryMark  # Covers the cut and `model`.
    state_digest: bytes  # Of the whole encoded LiveState.
    data: bytes  # Its bytes from `offset`. Empty at its end.


class ReadLedgerCut(LedgerRequest[LedgerCutPage]):
    """A leader that does not know `cut_id` creates the cut at its last accepted update."""

    roles = OPERATORS
    cut_id: Count
    offset: Count = 0


class BackupRecord(msgspec.Struct, frozen=True):
    """What the ledger knows of the backups of its run."""

    point_unix_time: Count = 0  # Of the cut of the restore point that was completed last. 0 if there is none.
    restored_run_ids: tuple[str, ...] = ()  # The entries of the seal; see cluster/handover/seal.py.

    def merge_change(self, change: "BackupRecord") -> "BackupRecord":
        run_ids = tuple(sorted({*self.restored_run_ids, *change.restored_run_ids}))
        return BackupRecord(change.point_unix_time or self.point_unix_time, run_ids)


class ChangeBackupRecord(LedgerRequest[BackupRecord]):
    """Return the record after `change`. The default only reads it."""

    roles = OPERATORS
    change: BackupRecord = BackupRecord()


class DoneTagPage(msgspec.Struct):
    entries: bytes  # See DONE_ENTRY_WORD_COUNT.
    next_prefix: int | None  # None after the last page.
    lost_tag_count: int  # Accepted records whose tags this shard has lost in a forced recovery.


class ReadDoneTags(ShardRequest[DoneTagPage]):
    """Return a page of the tags of a range of updates, all of which were accepted by `ledger_position`.

    A page is a range of the index's key prefixes. Those are equal on all replicas, so a read continues
    at the next leader.
    """

    roles = OPERATORS
    ledger_position: Count
    after_update_number: Count
    last_update_number: Count
    first_prefix: Annotated[int, msgspec.Meta(ge=0, lt=2**32)] = 0
