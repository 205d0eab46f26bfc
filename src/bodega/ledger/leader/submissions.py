"""The leader's way from store receipts to a log entry, for updates and model versions.

An entry is proposed in the same step of the event loop in which its receipts were last found current.
Like the state machine, the methods return a final refusal instead of raising it.
"""

import functools
from collections.abc import Awaitable

from bodega.ledger import commands
from bodega.ledger.leader.client_reports import ClientReports
from bodega.ledger.leader.incarnations import Copies, StoreIncarnations
from bodega.ledger.leader.required_features import RequiredFeatures
from bodega.ledger.leader.store_space import StoreSpace
from bodega.ledger.leader.validation import build_accept_command, limit_work, verify_receipts
from bodega.ledger.ranges import contains_ranges
from bodega.ledger.state import LedgerState
from bodega.ledger.steering import compute_learning_rate
from bodega.ledger.weights.outlier_rule import OutlierRule
from bodega.ledger.weights.update_decider import UpdateDecider
from bodega.protocol.blobs import format_update_blob_name
from bodega.protocol.errors import ConflictError, InputError
from bodega.protocol.ledger_messages import (
    AcceptUpdate,
    AssignSampling,
    GetRebaseVersion,
    ModelVersion,
    PublishModelVersion,
    Verdict,
)
from bodega.protocol.model.backlog_reports import SessionBacklog
from bodega.protocol.model.blob_sizes import estimate_version_bytes
from bodega.protocol.model.outliers import ModelNorms
from bodega.protocol.model.sampled_blocks import UNSAMPLED, Sampling
from bodega.protocol.run.curves import read_loss
from bodega.protocol.run.features import SAMPLED_UPLOADS
from bodega.protocol.run.manifest import Aggregation
from bodega.protocol.stores.store_messages import BlobKey
from bodega.protocol.topology import Topology
from bodega.raft.interface import Leadership
from bodega.transport.service import ServiceContext


class Submissions:
    def __init__(
        self,
        context: ServiceContext,
        state: LedgerState,
        leadership: Leadership,
        features: RequiredFeatures,
        backlogs: ClientReports[SessionBacklog],
    ) -> None:
        self.incarnations = StoreIncarnations(context.router, context.runtime.random)
        self.store_space = StoreSpace(
            state.live,
            self._get_topology,
            estimate_version_bytes(context.config.model_schema, context.config.manifest),
        )
        self._config = context.config
        self._state = state
        self._leadership = leadership
        self._features = features
        manifest, schema = context.config.manifest, context.config.model_schema
        total_norm = manifest.initial_model_norm
        manifest_norms = ModelNorms(total_norm, manifest.trimmed_norm_fraction * total_norm)
        create_rule = functools.cache(functools.partial(OutlierRule, state.updates.outliers, schema))
        self._decider = UpdateDecider(
            state, lambda: create_rule(state.live.model_norms or manifest_norms), backlogs.get_report
        )

    def find_rebase_version(self, member_number: int, request: GetRebaseVersion) -> ModelVersion | None:
        return self._decider.find_rebase_version(member_number, request) if self._logs_decisions() else None

    def assign_sampling(self, request: AssignSampling) -> Sampling:
        if SAMPLED_UPLOADS not in self._features.list_committed():
            return UNSAMPLED
        work = limit_work(self._config, request.work, request.record_count)
        return self._decider.sampling_rule.assign_sampling(
            self._state.live.weighting, request.record_count, work
        )

    async def accept_update(self, member_number: int, request: AcceptUpdate) -> object:
        if request.sample_divisor > 1 and SAMPLED_UPLOADS not in self._features.list_committed():
            return InputError(f"sample_divisor={request.sample_divisor} needs a run with {SAMPLED_UPLOADS}")
        command = build_accept_command(self._config, member_number, request)
        command.loss = read_loss(request.metrics)
        command.learning_rate = compute_learning_rate(self._state.live)
        verdict = await self._fetch_verdict(command, request)
        if (
            isinstance(verdict, Verdict)
            and verdict.accepted
            and self._has_reused_id(command, request.sample_digest)
        ):
            return InputError(
                f"session {request.session_id} has used update_id={request.update_id!r} for an update with "
                "another digest or other claims; each update needs its own update_id"
            )
        return verdict

    def _has_reused_id(self, command: commands.AcceptCommand, sample_digest: bytes | None) -> bool:
        """Tell whether the accepted update with this id has other bytes or records than `command`."""
        entry = self._state.updates.find_update(command.session_id, command.update_id)
        if entry and (
            entry.update.digest not in (command.digest, sample_digest)
            or entry.update.record_count != command.record_count
        ):
            return True
        session = self._state.live.sessions.get(command.session_id)
        return session is not None and not all(
            contains_ranges(session.accepted_ranges.get(shard, b""), ranges)
            for shard, ranges in command.shard_ranges.items()
        )

    async def _fetch_verdict(self, command: commands.AcceptCommand, request: AcceptUpdate) -> object:
        member_number = command.member_number
        key = format_update_blob_name(request.session_id, request.update_id), request.digest
        copies = verify_receipts(self._config, key, request.blob_receipts)
        if not self._has_quorum(copies):
            # An earlier attempt may have been accepted, and its blob deleted since.
            if verdict := self._state.find_verdict(request.session_id, member_number, request.update_id):
                return verdict
            copies = await self.incarnations.find_copies(key, copies)
        feature_error = self._features.find_error(request.features)
        if not feature_error and self._has_quorum(copies):
            return await self._propose_update(command, request)
        await self._leadership.confirm_leadership()
        verdict = self._state.find_verdict(request.session_id, member_number, request.update_id)
        return verdict or feature_error or _create_quorum_error(key)

    def _propose_update(self, command: commands.AcceptCommand, request: AcceptUpdate) -> Awaitable[object]:
        if not self._logs_decisions():
            return self._leadership.propose_command(commands.encode_command(command))
        log_index = self._leadership.next_index
        command = self._decider.decide_update(
            command,
            log_index,
            request.rebased_version,
            request.learning_rate,
            request.trimmed_norm,
            request.sample_divisor,
        )
        try:
            return self._leadership.propose_command(commands.encode_command(command))
        except Exception:
            self._decider.cancel_proposal(log_index)
            raise

    def _logs_decisions(self) -> bool:
        return self._config.manifest.aggregation == Aggregation.MEAN

    async def publish_model(self, request: PublishModelVersion) -> object:
        locations = request.model.new_blob_locations
        store_lists = [tuple(receipt.store for receipt in receipts) for receipts in request.blob_receipts]
        if store_lists != [location.receipt_stores for location in locations]:
            return InputError(f"the receipts of version {request.model.version} are not those of its stores")
        blobs = []
        for location, receipts in zip(locations, request.blob_receipts, strict=True):
            copies = verify_receipts(self._config, location.key, receipts)
            if not self._has_quorum(copies):
                copies = await self.incarnations.find_copies(location.key, copies)
            blobs.append((location.key, copies))
            if not self._has_quorum(copies):
                break
        for key, copies in blobs:  # Again, as a store may have restarted while a later blob was checked.
            if not self._has_quorum(copies):
                return _create_quorum_error(key)
        command = self.store_space.create_command(request.model)
        return await self._leadership.propose_command(commands.encode_command(command))

    def _has_quorum(self, copies: Copies) -> bool:
        return self.incarnations.has_quorum(self._get_topology(), copies)

    def _get_topology(self) -> Topology:
        return self._state.live.get_topology(self._config.topology)


def _create_quorum_error(key: BlobKey) -> ConflictError:
    return ConflictError(f"no quorum of stores, on different nodes, confirms a copy of blob {key[0]}")
