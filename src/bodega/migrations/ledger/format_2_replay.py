"""A migration: replays the `mean` updates that release 0.2.0 logged, under that release's rules.

It deferred an update until other members' norms were known, and then scaled it down if it was an outlier.
A replica that saved its state after such entries holds the results, so one that replays them must compute
exactly the same. Nothing here may change. The first term of a later release calls `end_deferral`.
"""

import math
import statistics

import msgspec

from bodega.ledger.history import History, UpdateEntry
from bodega.ledger.live_state import DeferredUpdate, LiveState
from bodega.ledger.weights.weighting import Sample
from bodega.protocol.model.weights import UpdateWeight

_CLIP_RATIO = 4.0
_MIN_SAMPLE_COUNT = 3
_MAX_DEFERRAL_MS = 10_000
_MAX_DEFERRED_COUNT = 256
_MAX_UNCOMPARED_COUNT = 16
_MAX_PLAUSIBLE_RMS = 1e3


class Format2Replay:
    def __init__(self, live: LiveState, history: History, element_count: int) -> None:
        self._live = live
        self._history = history
        self._max_plausible_norm = _MAX_PLAUSIBLE_RMS * math.sqrt(element_count)

    def find_deferred_update(self, session_id: int, update_id: str) -> UpdateEntry | None:
        for deferred in self._live.deferred_updates:
            if (deferred.entry.update.session_id, deferred.entry.update.update_id) == (session_id, update_id):
                return deferred.entry
        return None

    def add_update(
        self, entry: UpdateEntry, weight: UpdateWeight, buffer_norm: float, previous: Sample | None
    ) -> None:
        """`previous` was the member's sample before the weighting got this update."""
        live, update = self._live, entry.update
        samples = live.weighting.samples
        samples[update.member_number] = msgspec.structs.replace(
            samples[update.member_number], norm=update.norm, buffer_norm=buffer_norm
        )
        matches_previous_norms = (
            previous is not None
            and update.norm <= _CLIP_RATIO * previous.norm
            and buffer_norm <= _CLIP_RATIO * previous.buffer_norm
        )
        sample = Sample(update.record_count, update.norm, buffer_norm)
        live.deferred_updates.append(
            DeferredUpdate(entry, weight, sample, live.time_ms, matches_previous_norms)
        )
        self.finalize_updates()

    def finalize_updates(self) -> None:
        """Move the deferred updates that need not wait any longer to the history, in order."""
        while self._live.deferred_updates:
            weight = self._clip_weight(deferred := self._live.deferred_updates[0])
            if self._must_defer(deferred, weight):
                return
            self._finalize_first_update(weight)

    def end_deferral(self) -> None:
        """Finalize every update. One that is still implausible was waiting to be clipped, so it gets 0."""
        while self._live.deferred_updates:
            weight = self._clip_weight(deferred := self._live.deferred_updates[0])
            if weight.clip_factor * deferred.sample.norm > self._max_plausible_norm:
                weight.clip_factor = weight.buffer_clip_factor = 0.0
            self._finalize_first_update(weight)

    def _finalize_first_update(self, weight: UpdateWeight) -> None:
        entry = self._live.deferred_updates.pop(0).entry
        update = msgspec.structs.replace(entry.update, weight=weight)
        self._history.add_update(msgspec.structs.replace(entry, update=update))
        if weight.is_clipped:
            totals = self._live.get_totals(update.member_number)
            totals.clipped_update_count += 1
            totals.last_clipped_update_number = update.update_number

    def _clip_weight(self, deferred: DeferredUpdate) -> UpdateWeight:
        sample, others = deferred.sample, self._live.weighting.samples.values()
        norms = [other.norm * max(1, sample.work / other.work) for other in others if other.norm]
        return msgspec.structs.replace(
            deferred.weight,
            clip_factor=_compute_clip_factor(sample.norm, norms),
            buffer_clip_factor=_compute_clip_factor(
                sample.buffer_norm, [other.buffer_norm for other in others]
            ),
        )

    def _must_defer(self, deferred: DeferredUpdate, weight: UpdateWeight) -> bool:
        live = self._live
        if deferred.matches_previous_norms or len(live.deferred_updates) > _MAX_DEFERRED_COUNT:
            return False
        sample, member_number = deferred.sample, deferred.entry.update.member_number
        samples, tasks = live.weighting.samples, live.weighting.tasks.values()
        is_recent = live.time_ms - deferred.time_ms < _MAX_DEFERRAL_MS
        if any(
            number != member_number and (other.norm or not sample.norm) for number, other in samples.items()
        ):
            return (
                is_recent
                and weight.is_clipped
                and len(samples) < _MIN_SAMPLE_COUNT
                and any(task.member_number not in samples for task in tasks)
            )
        if any(task.member_number != member_number for task in tasks):
            return (
                is_recent
                or len(live.deferred_updates) <= _MAX_UNCOMPARED_COUNT
                or max(sample.norm, sample.buffer_norm) > self._max_plausible_norm
            )
        return sample.norm > self._max_plausible_norm and any(
            session.member_number != member_number for session in live.sessions.values()
        )


def _compute_clip_factor(norm: float, recent_norms: list[float]) -> float:
    if not recent_norms or norm <= (max_norm := _CLIP_RATIO * statistics.median_low(recent_norms)):
        return 1.0
    return (max_norm / norm) * (max_norm / norm)
