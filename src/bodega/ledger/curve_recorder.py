"""Applies verdicts and evaluations to the ledger's Curves, and reports them."""

from collections.abc import Mapping

from bodega.ledger.commands import AcceptCommand, EvaluationCommand
from bodega.ledger.held_out_curve import HeldOutPoint, compute_held_out_curve
from bodega.ledger.live_state import LiveState
from bodega.protocol.errors import InputError
from bodega.protocol.run.curves import CurveHistory, CurvePoint
from bodega.protocol.versions import CLUSTER_VERSION_5


class CurveRecorder:
    def __init__(self, live: LiveState, member_session_counts: Mapping[int, int]) -> None:
        self._live = live
        self._has_session = member_session_counts.get
        self._held_out_curve: list[HeldOutPoint] | None = None  # A cache, since every status poll needs it.

    def record_verdict(self, command: AcceptCommand, is_accepted: bool) -> None:
        live, curves = self._live, self._live.curves
        if live.cluster_version < CLUSTER_VERSION_5:  # The entry is replayed from an earlier release's log.
            return
        version = live.model.version if live.model else 0
        if is_accepted:
            staleness = max(0, version - command.base_version)
            curves.add_update(command.member_number, command.record_count, command.loss, staleness)
        else:
            curves.refused_update_count += 1
        totals = CurvePoint(
            live.time_ms,
            live.unix_time,
            version,
            live.update_count,
            live.record_count,
            live.accepted_work,
            curves.refused_update_count,
            learning_rate=command.learning_rate,
        )
        curves.record_totals(totals, len(live.sessions), self._has_session)

    def record_evaluation(self, command: EvaluationCommand) -> bool | InputError:
        model, model_version = self._live.model, command.evaluation.model_version
        if model is None or model_version > model.version:
            return InputError(f"{model_version=} has not been published")
        self._held_out_curve = None
        return self._live.curves.add_evaluation(command.member_number, command.evaluation)

    def remove_member(self, member_number: int) -> None:
        self._held_out_curve = None
        self._live.curves.remove_member(member_number)

    def get_history(self) -> CurveHistory:
        curves = self._live.curves
        return CurveHistory(
            list(curves.points),
            curves.open_point and curves.add_medians(curves.open_point, self._has_session),
            {member_number: mean.value for member_number, mean in curves.losses.means.items()},
            dict(curves.evaluations),
            curves.invalid_metric_count,
        )

    def get_metrics(self) -> dict[str, float]:
        """A gauge is absent until a member has reported its value."""
        history = self.get_history()
        point = history.open_point or (history.points[-1] if history.points else CurvePoint())
        if self._held_out_curve is None:
            self._held_out_curve = compute_held_out_curve(history.evaluations.values())
        metrics = {
            "accepted_work_total": self._live.accepted_work,
            "refused_updates_total": point.refused_update_count,
            "invalid_metrics_total": history.invalid_metric_count,
            "training_loss": point.loss,
            "staleness_versions": point.staleness,
            "held_out_loss": self._held_out_curve[-1].held_out_loss if self._held_out_curve else None,
        }
        return {name: value for name, value in metrics.items() if value is not None}
