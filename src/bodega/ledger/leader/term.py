"""What the request handlers of one term of the ledger's leader share."""

from collections.abc import Callable
from typing import Any

from bodega.ledger import commands
from bodega.ledger.exclusions import ExclusionServer
from bodega.ledger.leader.client_reports import ClientReports
from bodega.ledger.leader.feed import LOST_HISTORY_MESSAGE, FeedServer
from bodega.ledger.leader.report_batch import ReportBatch
from bodega.ledger.leader.required_features import RequiredFeatures
from bodega.ledger.leader.submissions import Submissions
from bodega.ledger.leader.version_gate import VersionGate
from bodega.ledger.settings import LedgerSettings
from bodega.ledger.state import LedgerState
from bodega.ledger.steering import create_directive
from bodega.ledger.storage.database import LedgerDatabase
from bodega.protocol.errors import (
    BodegaError,
    HistoryLostError,
    NotLeaderError,
    RequestRefusedError,
)
from bodega.protocol.history import HistoryMark
from bodega.protocol.identity import Peer
from bodega.protocol.model.backlog_reports import SessionBacklog
from bodega.protocol.run.steering import Directive
from bodega.raft.interface import Leadership
from bodega.runtime.waiting import ChangeSignal
from bodega.transport.service import ServiceContext


class LeaderTerm:
    """Acceptance, expiry and publication are final, so an applied one is answered without a barrier."""

    def __init__(
        self,
        context: ServiceContext,
        settings: LedgerSettings,
        state: LedgerState,
        database: LedgerDatabase,
        leadership: Leadership,
    ) -> None:
        self.context = context
        self.state = state
        self.live = live = state.live
        self.database = database
        self.ungated_leadership = leadership  # Only for the entry that raises the cluster version.
        self.leadership = leadership = VersionGate(leadership, live)
        self.features = RequiredFeatures(context.config.manifest, live, leadership)
        self.client_releases = ClientReports[str](live)
        self.client_backlogs = ClientReports[SessionBacklog](live)
        self.submissions = Submissions(context, state, leadership, self.features, self.client_backlogs)
        self.report_batch = ReportBatch(settings.tick_seconds)
        self.exclusions = ExclusionServer(live, leadership, context.config.manifest.tags.test_tag)
        self.feed = FeedServer(state, leadership)
        self.update_signal = ChangeSignal()
        self.model_signal = ChangeSignal()
        self.control_signal = ChangeSignal()
        self._is_leading = True

    def end_polls(self) -> None:
        """Fail every long poll with NotLeaderError."""
        self._is_leading = False
        self.feed.end_term()
        self.exclusions.end_term()
        for signal in (self.update_signal, self.model_signal, self.control_signal):
            signal.notify_waiters()

    def create_directive(self) -> Directive | None:
        time_ms = self.exclusions.exclusion_time_ms
        return create_directive(self.live, time_ms) if self.live.steering or time_ms else None

    def check_admission(self, peer: Peer, certificate: str) -> None:
        """A gateway states who a request is from, but its word does not make anyone a member."""
        self.context.runtime.network.check_certificate(certificate, peer)

    def check_topology_version(self, version: int) -> None:
        """A ledger that lacks a topology may continue an old disk, and would lose what it accepts."""
        if self.live.get_topology(self.context.config.topology).version < version:
            raise RequestRefusedError(f"this ledger lacks topology version {version}")

    async def check_marks(self, marks: list[HistoryMark]) -> None:
        if all(map(self.live.contains_mark, marks)):
            return
        await self.leadership.confirm_leadership()  # A mark may be from this leader's successor.
        if not all(map(self.live.contains_mark, marks)):
            raise HistoryLostError(LOST_HISTORY_MESSAGE)

    async def commit_command(self, command: commands.Command) -> Any:
        return raise_if_error(await self.leadership.propose_command(commands.encode_command(command)))

    async def wait_until(
        self, signal: ChangeSignal, predicate: Callable[[], bool], wait_seconds: float
    ) -> None:
        await signal.wait_until(lambda: predicate() or not self._is_leading, wait_seconds)
        if not self._is_leading:
            raise NotLeaderError("the ledger's leader changed")


def raise_if_error(result: object) -> Any:
    if isinstance(result, BodegaError):
        raise result
    return result
