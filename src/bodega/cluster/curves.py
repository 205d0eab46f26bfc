"""The run's curves, as `bodega curves` exports them and the dashboard plots them."""

import msgspec

from bodega.cluster.access.roster import Roster
from bodega.cluster.directory import ClusterDirectory
from bodega.ledger.held_out_curve import HeldOutPoint, compute_held_out_curve
from bodega.protocol.run.curves import CurveHistory, CurvePoint
from bodega.protocol.run.manifest import WorkUnit


class TrainingPoint(msgspec.Struct, frozen=True):
    """The counts are totals since the start of the run."""

    unix_time: int
    model_version: int
    update_count: int
    record_count: int
    accepted_work: int
    work_per_second: float | None
    training_loss: float | None
    loss_member_count: int
    staleness_versions: float | None
    refused_update_count: int
    learning_rate: float | None


class MemberLosses(msgspec.Struct, frozen=True):
    """A member's latest reports."""

    name: str
    training_loss: float | None
    held_out_loss: float | None
    evaluated_version: int | None


class RunCurves(msgspec.Struct, frozen=True):
    work_unit: WorkUnit
    training: list[TrainingPoint]
    held_out: list[HeldOutPoint]
    members: list[MemberLosses]
    invalid_metric_count: int


def build_run_curves(cluster: ClusterDirectory, roster: Roster, history: CurveHistory) -> RunCurves:
    names = {member.number: member.name for member in roster.members}
    members = []
    for number in sorted({*history.member_losses, *history.evaluations}):
        evaluation = history.evaluations[number][-1] if number in history.evaluations else None
        members.append(
            MemberLosses(
                names.get(number, f"member {number}"),
                history.member_losses.get(number),
                evaluation.loss if evaluation else None,
                evaluation.model_version if evaluation else None,
            )
        )
    return RunCurves(
        cluster.read_config().plan.manifest.work_unit,
        list_training_points(history),
        compute_held_out_curve(history.evaluations.values()),
        members,
        history.invalid_metric_count,
    )


def list_training_points(history: CurveHistory) -> list[TrainingPoint]:
    previous_points = [CurvePoint(), *history.points]
    points = list(map(_create_training_point, history.points, previous_points))
    if history.open_point:  # It may be an instant long, so its rate includes the previous point's interval.
        points.append(_create_training_point(history.open_point, previous_points[-2:][0]))
    return points


def _create_training_point(point: CurvePoint, previous: CurvePoint) -> TrainingPoint:
    elapsed_ms = point.time_ms - previous.time_ms
    return TrainingPoint(
        point.unix_time,
        point.model_version,
        point.update_count,
        point.record_count,
        point.work,
        1000 * (point.work - previous.work) / elapsed_ms if elapsed_ms else None,
        point.loss,
        point.loss_member_count,
        point.staleness,
        point.refused_update_count,
        point.learning_rate,
    )
