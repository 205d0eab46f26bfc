"""The leader's way from store receipts to a log entry, for updates and model versions.

An entry is proposed in the same step of the event loop in which its receipts were last found current.
Like the state machine, the methods return a final refusal instead of raising it.
"""

from bodega.ledger import commands
from bodega.ledger.incarnations import StoreIncarnations
from bodega.ledger.state import LedgerState
from bodega.ledger.validation import build_accept_command, summarize_receipts, summarize_update_receipts
from bodega.protocol.blobs import format_update_blob_name
from bodega.protocol.errors import ConflictError, RequestRefusedError
from bodega.protocol.ledger_messages import AcceptUpdate, PublishModelVersion, ReceiptSummary
from bodega.protocol.store_messages import BlobKey
from bodega.protocol.topology import Topology
from bodega.raft.interface import Leadership
from bodega.transport.service import ServiceContext

_RETRY_SECONDS = 0.02


class Submissions:
    def __init__(self, context: ServiceContext, state: LedgerState, leadership: Leadership) -> None:
        self.incarnations = StoreIncarnations(context.router)
        self._config = context.config
        self._state = state
        self._leadership = leadership

    async def accept_update(self, member_number: int, request: AcceptUpdate) -> object:
        command = build_accept_command(self._config, member_number, request)
        receipts = summarize_update_receipts(self._config, self._get_topology(), request)
        if receipts is None:  # An earlier attempt may have been accepted under an earlier topology.
            return await self._refuse_update(command)
        if self.incarnations.has_majority(receipts):
            return await self._leadership.propose_command(commands.encode_command(command))
        return await self._accept_with_stale_receipts(command)

    async def publish_model(self, request: PublishModelVersion) -> object:
        topology = self._get_topology()
        receipt_lists = (request.blob_receipts, request.master_blob_receipts)
        summaries = []
        for key, receipts in zip(request.model.blob_keys, receipt_lists, strict=False):
            summary = summarize_receipts(self._config, topology, key, receipts)
            if summary is not None and not self.incarnations.has_majority(summary):
                summary = await self.incarnations.find_copies(key, topology.get_blob_stores(key[0]))
            if summary is None:
                return _create_minority_error(key)
            summaries.append(summary)
        return await self._commit_if_unchanged(commands.PublishCommand(request.model), topology, summaries)

    async def _accept_with_stale_receipts(self, command: commands.AcceptCommand) -> object:
        if verdict := self._state.find_verdict(command.session_id, command.member_number, command.update_id):
            return verdict
        topology, key = self._get_topology(), _get_blob_key(command)
        if summary := await self.incarnations.find_copies(key, topology.get_blob_stores(key[0])):
            return await self._commit_if_unchanged(command, topology, [summary])
        return await self._refuse_update(command)

    async def _commit_if_unchanged(
        self, command: commands.Command, topology: Topology, summaries: list[ReceiptSummary]
    ) -> object:
        if topology is not self._get_topology() or not all(map(self.incarnations.has_majority, summaries)):
            message = "the stores changed while their copies were checked"
            raise RequestRefusedError(message, retry_after_seconds=_RETRY_SECONDS)
        return await self._leadership.propose_command(commands.encode_command(command))

    async def _refuse_update(self, command: commands.AcceptCommand) -> object:
        await self._leadership.confirm_leadership()
        verdict = self._state.find_verdict(command.session_id, command.member_number, command.update_id)
        return verdict or _create_minority_error(_get_blob_key(command))

    def _get_topology(self) -> Topology:
        return self._state.live.get_topology(self._config.topology)


def _get_blob_key(command: commands.AcceptCommand) -> BlobKey:
    return format_update_blob_name(command.session_id, command.update_id), command.digest


def _create_minority_error(key: BlobKey) -> ConflictError:
    return ConflictError(f"the receipts for blob {key[0]} are not from a majority of the stores that hold it")
