"""Applies the decision on an update: records its refusal, or adds it to the history with its weight.

From cluster version 5 the log entry has the leader's decision (update_decider.py). For any other entry each
replica computes it, under the rules of the release that logged the entry (`LiveState.rule_version`).
"""

import msgspec

from bodega.ledger.commands import AcceptCommand, DecidedAcceptCommand
from bodega.ledger.history import History, UpdateEntry
from bodega.ledger.live_state import LiveState, Refusal
from bodega.ledger.weights.outliers import NormSamples, UpdateNorms
from bodega.migrations.ledger.format_2_replay import Format2Replay
from bodega.migrations.ledger.format_4_outliers import Format4OutlierRule
from bodega.migrations.ledger.format_4_weights import Format4WeightRule
from bodega.protocol.ledger_messages import AcceptedUpdate
from bodega.protocol.model.outliers import Outlier
from bodega.protocol.run.manifest import Aggregation, RunManifest

# A member's refusals are kept while their sessions are open, and its last ones after that. A session that
# has this many can submit nothing more, so that a refusal stays final and the state stays bounded.
MAX_REFUSAL_COUNT = 8


class UpdateRecorder:
    def __init__(self, live: LiveState, history: History, element_count: int, manifest: RunManifest) -> None:
        self.outliers = NormSamples(live.outliers)
        self.format_2 = Format2Replay(live, history, element_count)
        self._live = live
        self._history = history
        self._element_count = element_count
        self._model_norm = manifest.initial_model_norm
        self._is_mean = manifest.aggregation == Aggregation.MEAN

    def set_rule_version(self, rule_version: int) -> None:
        live = self._live
        if live.rule_version == 2 < rule_version:
            self.format_2.end_deferral()
            for member_number, sample in live.weighting.samples.items():
                self._add_float_samples(
                    member_number, UpdateNorms(sample.work, 0, sample.norm, sample.buffer_norm)
                )
        is_upgrade = live.rule_version < 4 <= rule_version
        live.rule_version = rule_version
        if is_upgrade:
            for norm_sample in live.outliers.delta_samples.values():
                self.outliers.record_acceptance(norm_sample)
            for session_id in live.sessions:  # Their clients speak an earlier protocol, so cannot submit.
                live.weighting.end_session(session_id)

    def remove_member(self, member_number: int) -> None:
        self.outliers.remove_member(member_number)
        self._live.sample_learning_rates.pop(member_number, None)
        if self._live.rule_version >= 4:
            self._live.weighting.remove_member(member_number)

    def find_update(self, session_id: int, update_id: str) -> UpdateEntry | None:
        deferred_entry = self.format_2.find_deferred_update(session_id, update_id)
        return deferred_entry or self._history.find_update(session_id, update_id)

    def find_refusal(self, session_id: int, member_number: int, update_id: str) -> Outlier | None:
        for refusal in self._live.refusals.get(member_number, ()):
            if (refusal.session_id, refusal.update_id) == (session_id, update_id):
                return refusal.outlier
        return None

    def count_refusals(self, session_id: int, member_number: int) -> int:
        return sum(refusal.session_id == session_id for refusal in self._live.refusals.get(member_number, ()))

    def refuse_outlier(self, command: AcceptCommand) -> Outlier | None:
        """Take the update's norms as its member's samples. If they exceed a limit, record the refusal."""
        live, member_number = self._live, command.member_number
        if not self._is_mean or live.rule_version == 2:
            return None
        norms = get_update_norms(command)
        if isinstance(command, DecidedAcceptCommand):
            norms, outlier = msgspec.structs.replace(norms, norm=command.sample_norm), command.outlier
        else:
            rule = Format4OutlierRule(self.outliers, self._element_count, self._model_norm, live.rule_version)
            outlier = rule.find_outlier(member_number, norms)
        previous_sample = live.outliers.delta_samples.get(member_number)
        self._add_float_samples(member_number, norms)
        if live.outliers.delta_samples.get(member_number) != previous_sample:
            live.sample_learning_rates.pop(member_number, None)
            if isinstance(command, DecidedAcceptCommand) and command.sample_learning_rate:
                live.sample_learning_rates[member_number] = command.sample_learning_rate
        self.outliers.add_integer_sample(member_number, norms, live.rule_version)
        if outlier:
            refusal = Refusal(command.session_id, command.update_id, outlier)
            refusals = (*live.refusals.get(member_number, ()), refusal)
            live.refusals[member_number] = (
                *(older for older in refusals[:-MAX_REFUSAL_COUNT] if older.session_id in live.sessions),
                *refusals[-MAX_REFUSAL_COUNT:],
            )
            live.get_totals(member_number).refused_update_count += 1
            live.weighting.end_task(command.session_id, command.update_id)
        elif live.rule_version >= 4:
            self.outliers.record_acceptance(norms.deltas)
        return outlier

    def add_update(self, entry: UpdateEntry, command: AcceptCommand) -> None:
        live, update = self._live, entry.update
        live.count_update(update)
        if isinstance(command, DecidedAcceptCommand) and command.weight:
            update.weight = live.weighting.apply_decision(update, command.weight)
        elif self._is_mean and live.has_left_format_1:
            previous_sample = live.weighting.samples.get(update.member_number)
            rule = Format4WeightRule(live.weighting, live.rule_version)
            _, update.weight = rule.add_update(update, self.find_last_update(update.base_version))
            if live.rule_version == 2:
                self.format_2.add_update(entry, update.weight, command.buffer_norm, previous_sample)
                return
        self._history.add_update(entry)

    def find_last_update(self, version: int) -> AcceptedUpdate | None:
        """Return the last update that `version` contains. A future version counts as the newest."""
        model = self._live.model
        if model is not None and version < model.version:
            [model] = self._history.read_models(range(version, version + 1))
        if model is None or not (number := model.last_update_number):
            return None
        return self._history.read_updates(range(number, number + 1))[0]

    def _is_revoked(self, member_number: int) -> bool:
        """Below `rule_version` 4, the sessions of such a member could submit for one more lease."""
        control = self._live.control
        return control is not None and member_number in control.revoked_ids

    def _add_float_samples(self, member_number: int, norms: UpdateNorms) -> None:
        if not self._is_revoked(member_number):
            self.outliers.add_float_samples(member_number, norms)


def get_update_norms(command: AcceptCommand) -> UpdateNorms:
    return UpdateNorms(
        command.record_count, command.work, command.norm, command.buffer_norm, command.integer_norm
    )


def create_update(command: AcceptCommand, update_number: int) -> AcceptedUpdate:
    return AcceptedUpdate(
        update_number=update_number,
        session_id=command.session_id,
        update_id=command.update_id,
        member_number=command.member_number,
        base_version=command.base_version,
        record_count=command.record_count,
        digest=command.digest,
        norm=command.norm,
        receipt_stores=command.receipt_stores,
        work=command.work,
        rebased_version=command.rebased_version if isinstance(command, DecidedAcceptCommand) else 0,
    )
