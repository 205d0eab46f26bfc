"""Combines the members' evaluations, which are of different versions and records, into one curve."""

import bisect
from collections.abc import Collection, Sequence

import msgspec

from bodega.ledger.curves import choose_median, compute_expiry_version
from bodega.protocol.run.curves import Evaluation


class HeldOutPoint(msgspec.Struct, frozen=True):
    model_version: int
    held_out_loss: float | None
    member_count: int


def compute_held_out_curve(members: Collection[Sequence[Evaluation]]) -> list[HeldOutPoint]:
    """Return the median over the members, at about as many versions as the most frequent one evaluates."""
    versions = sorted({item.model_version for evaluations in members for item in evaluations})
    stride = max(1, len(versions) // max([32, *map(len, members)]))
    points: list[HeldOutPoint] = []
    for version in versions[:-1:stride] + versions[-1:]:
        losses = [
            _interpolate_loss(evaluations, version)
            for evaluations in members
            if evaluations[0].model_version <= version <= compute_expiry_version(evaluations)
        ]
        loss = choose_median(losses, points[-1].held_out_loss if points else None)
        points.append(HeldOutPoint(version, loss, len(losses)))
    return points


def _interpolate_loss(evaluations: Sequence[Evaluation], version: int) -> float:
    index = bisect.bisect_right(evaluations, version, key=lambda item: item.model_version)
    if index == len(evaluations):
        return evaluations[-1].loss
    before, after = evaluations[index - 1], evaluations[index]
    fraction = (version - before.model_version) / (after.model_version - before.model_version)
    return before.loss + fraction * (after.loss - before.loss)
