"""The leader's decisions on the updates of a `mean` run, for one term (journal/logged-decisions.md).

A share depends on all earlier updates, including those that are proposed but not yet applied. So the weight
rule works on a *projection*: a copy of the replicated Weighting plus the decisions of those proposals. It is
rebuilt whenever the applied index has changed, so its successor lacks only the members' last renewals.
"""

import math
from collections.abc import Callable

import msgspec

from bodega.ledger.commands import AcceptCommand, DecidedAcceptCommand
from bodega.ledger.state import LedgerState
from bodega.ledger.steering import limit_stated_rate
from bodega.ledger.weights.outlier_rule import OutlierRule
from bodega.ledger.weights.sampling_rule import SamplingRule
from bodega.ledger.weights.update_recorder import create_update, get_update_norms
from bodega.ledger.weights.weight_rule import WeightRule
from bodega.ledger.weights.weighting import Weighting
from bodega.protocol.errors import InputError, SampleRefusedError
from bodega.protocol.ledger_messages import AcceptedUpdate, GetRebaseVersion, ModelVersion
from bodega.protocol.model.backlog_reports import SessionBacklog


class _Projection(msgspec.Struct):
    applied_index: int
    update_count: int
    weighting: Weighting


class UpdateDecider:
    def __init__(
        self,
        state: LedgerState,
        get_outlier_rule: Callable[[], OutlierRule],
        get_backlog: Callable[[int], SessionBacklog | None],
    ) -> None:
        """The outlier rule changes within a term if finalization logs the model's norms."""
        self.sampling_rule = SamplingRule()
        self._state = state
        self._get_outlier_rule = get_outlier_rule
        self._get_backlog = get_backlog
        # The log index and the command of each proposal, by session id and update id, in log order.
        self._proposals: dict[tuple[int, str], tuple[int, DecidedAcceptCommand]] = {}
        self._projection: _Projection | None = None
        # Their samples are refused until their next decision, so that repeated requests cost no projection.
        self._refused_session_ids: set[int] = set()

    def decide_update(
        self,
        command: AcceptCommand,
        log_index: int,
        rebased_version: int = 0,
        learning_rate: float = 0.0,
        trimmed_norm: float = 0.0,
        sample_divisor: int = 1,
    ) -> AcceptCommand:
        """Return the entry for `log_index`. Propose it without suspending, or call `cancel_proposal`.

        Raise SampleRefusedError for a sample that is too sparse for its share, or whose norm is an outlier.
        """
        state, key = self._state, (command.session_id, command.update_id)
        projection = self._refresh_projection()
        verdict = state.find_verdict(command.session_id, command.member_number, command.update_id)
        if verdict or key in self._proposals:
            return command  # The state machine answers it with the first verdict.
        if sample_divisor > 1 and command.session_id in self._refused_session_ids:
            raise self._refuse_sample(command, "an earlier sample of its session was refused")
        newest_version = state.live.model.version if state.live.model else 0
        if rebased_version and not command.base_version < rebased_version <= newest_version:
            raise InputError(
                f"{rebased_version=} must be above base_version={command.base_version}, "
                f"and at most the newest version, {newest_version}"
            )
        decided = DecidedAcceptCommand(*msgspec.structs.astuple(command))
        decided.rebased_version = rebased_version
        update = create_update(decided, projection.update_count + 1)
        rule = WeightRule(projection.weighting, self._count_trained_records)
        base = state.updates.find_last_update(command.base_version)
        decided.sample_norm = rule.estimate_own_norm(update, base)
        # The command has the whole update's norm, but the limits also bound what a sample adds to the model.
        norm_factor = math.sqrt(sample_divisor)
        norms = msgspec.structs.replace(get_update_norms(command), norm=norm_factor * decided.sample_norm)
        outlier_rule = self._get_outlier_rule()
        decided.outlier = outlier_rule.find_outlier(command.member_number, norms)
        decided.sample_learning_rate = learning_rate = limit_stated_rate(state.live, learning_rate)
        if decided.outlier and learning_rate:
            reference = outlier_rule.compute_rate_reference(
                command.member_number, norms.deltas, learning_rate, state.live.sample_learning_rates
            )
            decided.outlier = outlier_rule.find_outlier(command.member_number, norms, reference)
        decided.outlier = decided.outlier or outlier_rule.find_rms_outlier(norm_factor * command.norm)
        decided.outlier = decided.outlier or outlier_rule.find_first_outlier(trimmed_norm)
        if decided.outlier is None:
            decided.weight, _ = rule.add_update(update, base)
            projection.update_count += 1
            if not self.sampling_rule.is_divisor_allowed(
                sample_divisor, share := decided.weight.nominal_share
            ):
                self._projection = None
                raise self._refuse_sample(command, f"{sample_divisor=} is too high for {share=:.3g}")
        elif sample_divisor > 1:  # The whole update may be within the limits, and a verdict is final.
            raise self._refuse_sample(command, "the sample's norm exceeds the outlier limit")
        self._refused_session_ids.discard(command.session_id)
        self._proposals[key] = log_index, decided
        return decided

    def cancel_proposal(self, log_index: int) -> None:
        """Discard the decision for `log_index`, which the log has refused to append."""
        self._proposals = {key: item for key, item in self._proposals.items() if item[0] != log_index}
        self._projection = None

    def find_rebase_version(self, member_number: int, request: GetRebaseVersion) -> ModelVersion | None:
        live, find_last_update = self._state.live, self._state.updates.find_last_update
        if live.model is None:
            return None
        update = AcceptedUpdate(
            live.update_count + 1, 0, "", member_number, request.base_version, request.record_count, b""
        )
        update.work = request.work
        base, newest = find_last_update(request.base_version), find_last_update(live.model.version)
        return live.model if WeightRule(live.weighting).is_rebase_due(update, base, newest) else None

    def _refuse_sample(self, command: AcceptCommand, cause: str) -> SampleRefusedError:
        sessions = self._state.live.sessions
        self._refused_session_ids = {key for key in self._refused_session_ids if key in sessions}
        self._refused_session_ids.add(command.session_id)
        return SampleRefusedError(f"update {command.update_id} must be uploaded without sampling: {cause}")

    def _count_trained_records(self, session_id: int) -> int:
        backlog, session = self._get_backlog(session_id), self._state.live.sessions.get(session_id)
        return backlog.count_trained_records(session.accepted_record_count) if backlog and session else 0

    def _refresh_projection(self) -> _Projection:
        live = self._state.live
        if self._projection is None or self._projection.applied_index != live.applied_index:
            self._proposals = {
                key: item for key, item in self._proposals.items() if item[0] > live.applied_index
            }
            weighting, update_count = live.weighting.create_copy(), live.update_count
            for _, command in self._proposals.values():
                if command.weight and command.session_id in live.sessions:
                    update_count += 1
                    weighting.apply_decision(create_update(command, update_count), command.weight)
            self._projection = _Projection(live.applied_index, update_count, weighting)
        return self._projection
