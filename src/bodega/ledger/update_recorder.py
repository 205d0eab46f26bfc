"""Refuses outliers, gives each accepted update its weight, and adds it to the history and the totals.

Weights are computed when an entry is applied, so each entry is applied under the rules of the release that
logged it (`LiveState.rule_version`). Otherwise replicas with different checkpoints would diverge.
"""

from bodega.ledger.commands import AcceptCommand
from bodega.ledger.format_2_replay import Format2Replay
from bodega.ledger.history import History, UpdateEntry
from bodega.ledger.live_state import LiveState, Refusal
from bodega.ledger.outliers import NormSample, OutlierDetector
from bodega.protocol.ledger_messages import AcceptedUpdate
from bodega.protocol.manifest import Aggregation, RunManifest
from bodega.protocol.outliers import Outlier

# A member's refusals are kept while their sessions are open, and its last ones after that. A session that
# has this many can submit nothing more, so that a refusal stays final and the state stays bounded.
MAX_REFUSAL_COUNT = 8


class UpdateRecorder:
    def __init__(self, live: LiveState, history: History, element_count: int, manifest: RunManifest) -> None:
        self.outliers = OutlierDetector(live.outliers, element_count, manifest.initial_model_norm)
        self.outliers.rule_version = live.rule_version
        self.format_2 = Format2Replay(live, history, element_count)
        self._live = live
        self._history = history
        self._is_mean = manifest.aggregation == Aggregation.MEAN

    def set_rule_version(self, rule_version: int) -> None:
        live = self._live
        if live.rule_version == 2 < rule_version:
            self.format_2.end_deferral()
            for member_number, sample in live.weighting.samples.items():
                self._add_sample(member_number, NormSample(sample.norm, 0, sample.work), sample.buffer_norm)
        is_upgrade = live.rule_version < 4 <= rule_version
        live.rule_version = self.outliers.rule_version = rule_version
        if is_upgrade:
            for norm_sample in live.outliers.delta_samples.values():
                self.outliers.record_acceptance(norm_sample)
            for session_id in live.sessions:  # Their clients speak an earlier protocol, so cannot submit.
                live.weighting.end_session(session_id)

    def remove_member(self, member_number: int) -> None:
        self.outliers.remove_member(member_number)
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
        sample = NormSample(command.norm, command.work, command.record_count)
        self._add_sample(member_number, sample, command.buffer_norm)
        integer_sample = NormSample(command.integer_norm, command.work, command.record_count)
        integer_outlier = self.outliers.check_integers(member_number, integer_sample, command.norm)
        outlier = self.outliers.find_outlier(member_number, sample, command.buffer_norm) or integer_outlier
        if outlier:
            refusal = Refusal(command.session_id, command.update_id, outlier)
            refusals = (*live.refusals.get(member_number, ()), refusal)
            live.refusals[member_number] = (
                *(older for older in refusals[:-MAX_REFUSAL_COUNT] if older.session_id in live.sessions),
                *refusals[-MAX_REFUSAL_COUNT:],
            )
            live.get_totals(member_number).refused_update_count += 1
            live.weighting.end_task(command.session_id, command.update_id)
        else:
            self.outliers.record_acceptance(sample)
        return outlier

    def add_update(self, entry: UpdateEntry, buffer_norm: float) -> None:
        live, update = self._live, entry.update
        live.count_update(update)
        if self._is_mean and live.has_left_format_1:
            previous_sample = live.weighting.samples.get(update.member_number)
            update.weight = live.weighting.add_update(
                update,
                self._find_last_update(update.base_version),
                live.rule_version,
            )
            if live.rule_version == 2:
                self.format_2.add_update(entry, update.weight, buffer_norm, previous_sample)
                return
        self._history.add_update(entry)

    def _is_revoked(self, member_number: int) -> bool:
        """Below `rule_version` 4, the sessions of such a member could submit for one more lease."""
        control = self._live.control
        return control is not None and member_number in control.revoked_members

    def _add_sample(self, member_number: int, sample: NormSample, buffer_norm: float) -> None:
        if not self._is_revoked(member_number):
            self.outliers.add_sample(member_number, sample, buffer_norm)

    def _find_last_update(self, version: int) -> AcceptedUpdate | None:
        """Return the last update that `version` contains. A future version counts as the newest."""
        model = self._live.model
        if model is not None and version < model.version:
            [model] = self._history.read_models(range(version, version + 1))
        if model is None or not (number := model.last_update_number):
            return None
        return self._history.read_updates(range(number, number + 1))[0]
