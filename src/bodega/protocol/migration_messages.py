"""Requests from `bodega migrate DIR` to `bodega migrate NODE_DIR`. No server process answers them."""

import msgspec

from bodega.protocol.ledger_messages import ModelVersion
from bodega.protocol.request import OPERATORS, Request


class NodeData(msgspec.Struct, frozen=True):
    """What a stopped node's data directory holds."""

    replicas: list[tuple[str, str]]  # The process name and group of each log.
    needs_migration: bool
    has_own_data: bool  # A run id or a shard's checkpoint proves that some of the data is this run's.
    has_foreign_data: bool  # The same, for another run.


class DescribeNodeData(Request[NodeData]):
    roles = OPERATORS
    run_id: str


class LogSummary(msgspec.Struct, frozen=True):
    """The last entries of a log. `terms` and `digests` start with the entry at `base_index`."""

    current_term: int
    voters: tuple[str, ...]
    base_index: int  # It is committed.
    terms: list[int]
    digests: list[int]  # 0 for the entry at `base_index`, and for an entry without a command or membership.
    initial_version: ModelVersion | None = None  # Of a ledger that has published version 0.

    @property
    def last_index(self) -> int:
        return self.base_index + len(self.terms) - 1


class SummarizeLog(Request[LogSummary | None]):
    """The response is None if the log is empty or fails a checksum. Its replica then copies a peer's."""

    roles = OPERATORS
    process_name: str
    group: str


class ConvertNodeData(Request[None]):
    """Store the run id in every log and store that lacks it."""

    roles = OPERATORS


class FinishMigration(Request[None]):
    """The receiver exits, perhaps before its response arrives."""

    roles = OPERATORS
