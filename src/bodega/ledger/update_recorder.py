"""Gives each accepted update its weight, and adds it to the history and to its member's totals.

No single update may set the median that it is clipped against. So while too few members have submitted and
others are training, an update is *deferred*: it is accepted, but its clip factors are not final, and the
aggregator does not see it or any later one.
"""

import math

import msgspec

from bodega.ledger.history import History, UpdateEntry
from bodega.ledger.live_state import DeferredUpdate, LiveState
from bodega.ledger.weighting import CLIP_RATIO, Sample
from bodega.protocol.ledger_messages import AcceptedUpdate
from bodega.protocol.weights import UpdateWeight

_MAX_DEFERRAL_MS = 10_000
_MAX_DEFERRED_COUNT = 256
# The limit on deferred updates while no second member has submitted. Members' speeds may differ tenfold.
# A higher limit wastes training: a member's deferred updates all start from the same version.
_MAX_UNCOMPARED_COUNT = 16
# An update with a larger root mean square waits for a second member up to _MAX_DEFERRED_COUNT.
_MAX_PLAUSIBLE_ELEMENT = 1e3


class UpdateRecorder:
    def __init__(self, live: LiveState, history: History, element_count: int) -> None:
        self._live = live
        self._history = history
        self._max_plausible_norm = _MAX_PLAUSIBLE_ELEMENT * math.sqrt(element_count)

    def find_update(self, session_id: int, update_id: str) -> UpdateEntry | None:
        for deferred in self._live.deferred_updates:
            if (deferred.entry.update.session_id, deferred.entry.update.update_id) == (session_id, update_id):
                return deferred.entry
        return self._history.find_update(session_id, update_id)

    def read_updates(self, numbers: range) -> list[AcceptedUpdate]:
        final_numbers = range(numbers.start, min(numbers.stop, self._live.final_update_count + 1))
        deferred_updates = [deferred.entry.update for deferred in self._live.deferred_updates]
        return self._history.read_updates(final_numbers) + [
            update for update in deferred_updates if update.update_number in numbers
        ]

    def add_unweighted_update(self, entry: UpdateEntry) -> None:
        self._live.count_update(entry.update)
        self._history.add_update(entry)

    def add_weighted_update(self, entry: UpdateEntry, buffer_norm: float) -> None:
        live, update = self._live, entry.update
        sample = Sample(update.record_count, update.norm, buffer_norm)
        previous = live.weighting.samples.get(update.member_number)
        matches_previous_norms = (
            previous is not None
            and sample.norm <= CLIP_RATIO * previous.norm
            and sample.buffer_norm <= CLIP_RATIO * previous.buffer_norm
        )
        base = self._find_last_update(update.base_version)
        update.weight = live.weighting.add_update(
            update_number=update.update_number,
            session_id=update.session_id,
            update_id=update.update_id,
            member_number=update.member_number,
            sample=sample,
            base_update_number=base.update_number if base else 0,
            base_weight=base.weight if base else None,
        )
        live.count_update(update)
        live.deferred_updates.append(
            DeferredUpdate(entry, update.weight, sample, live.time_ms, matches_previous_norms)
        )
        self.finalize_updates()

    def finalize_updates(self) -> None:
        """Move the deferred updates that need not wait any longer to the history, in order."""
        live = self._live
        while live.deferred_updates:
            deferred = live.deferred_updates[0]
            clip_factor, buffer_clip_factor = live.weighting.compute_clip_factors(deferred.sample)
            weight = msgspec.structs.replace(
                deferred.weight, clip_factor=clip_factor, buffer_clip_factor=buffer_clip_factor
            )
            if self._must_defer(deferred, weight):
                return
            del live.deferred_updates[0]
            update = msgspec.structs.replace(deferred.entry.update, weight=weight)
            self._history.add_update(msgspec.structs.replace(deferred.entry, update=update))
            if weight.is_clipped:
                totals = live.get_totals(update.member_number)
                totals.clipped_update_count += 1
                totals.last_clipped_update_number = update.update_number

    def _must_defer(self, deferred: DeferredUpdate, weight: UpdateWeight) -> bool:
        live = self._live
        if (
            deferred.matches_previous_norms
        ):  # Otherwise one slow member would delay every update of a fast one.
            return False
        if len(live.deferred_updates) > _MAX_DEFERRED_COUNT:
            return False
        sample, member_number = deferred.sample, deferred.entry.update.member_number
        is_recent = live.time_ms - deferred.time_ms < _MAX_DEFERRAL_MS
        if live.weighting.has_comparable_sample(member_number, sample):
            # The other of two members may be the outlier.
            return is_recent and weight.is_clipped and live.weighting.expects_more_samples()
        if any(task.member_number != member_number for task in live.weighting.tasks.values()):
            return (
                is_recent
                or len(live.deferred_updates) <= _MAX_UNCOMPARED_COUNT
                or max(sample.norm, sample.buffer_norm) > self._max_plausible_norm
            )
        # A member with a session may still be tagging. Buffers are exempt: a valid variance has any size.
        return sample.norm > self._max_plausible_norm and any(
            session.member_number != member_number for session in live.sessions.values()
        )

    def _find_last_update(self, version: int) -> AcceptedUpdate | None:
        """Return the last update that `version` contains. A future version counts as the newest."""
        model = self._live.model
        if model is not None and version < model.version:
            [model] = self._history.read_models(range(version, version + 1))
        if model is None or not (number := model.last_update_number):
            return None
        return self._history.read_updates(range(number, number + 1))[0]
