"""Requests from `bodega migrate DIR` to `bodega migrate NODE_DIR`. No server process answers them."""

import msgspec

from bodega.protocol.ledger_messages import ModelVersion
from bodega.protocol.model.outliers import ModelNorms
from bodega.protocol.request import OPERATORS, Request


class NodeData(msgspec.Struct, frozen=True):
    """What a stopped node's data directory holds."""

    replicas: list[tuple[str, str]]  # The process name and group of each log.
    lacks_run_id: bool  # Some of the data is from release 0.3.0 or earlier.
    has_own_data: bool  # A run id or a shard's checkpoint proves that some of the data is this run's.
    has_foreign_data: bool  # The same, for another run.
    is_finalized: bool  # A process has learned that the ledger is at cluster version 5 or later.
    has_finalization: bool  # An earlier ConvertNodeData has stored one.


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


class Finalization(msgspec.Struct, frozen=True):
    """The values of the entry that raises the cluster version. See RaiseClusterVersion."""

    version: int
    optional_buffer_names: tuple[str, ...] | None
    model_norms: ModelNorms | None


class ConvertNodeData(Request[None]):
    """Store the run id in every log and store that lacks it, and then `finalization`."""

    roles = OPERATORS
    finalization: Finalization | None  # None if the run is finalized.


class FinishMigration(Request[None]):
    """The receiver exits, perhaps before its response arrives."""

    roles = OPERATORS
