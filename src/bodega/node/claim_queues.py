"""Chooses the queue in which a claim waits for its turn.

In a race for hot tags, thousands of members lose the same tags and at once ask for the next ones. Only the
answer shows that, whatever else a claim holds. So while many members lose, their next claims are bulk work.
"""

import collections

from bodega.protocol.limits import MAX_CLAIM_TAGS
from bodega.protocol.records.tags import TAG_BYTES
from bodega.protocol.shard_messages import ClaimResult
from bodega.transport.credits import CallQueue, CreditPool

_RUNNING_CLAIM_BYTES = 2 * 2**20  # Per shard.
# Above the cost of any claim, so members take turns, and a backlog drains in the order of its arrival.
_CLAIM_CHARGE_BYTES = 2 * MAX_CLAIM_TAGS * TAG_BYTES
_MIN_CONTESTED_FRACTION = 0.25  # Of the tags of a losing claim.
_MIN_CONTESTED_COUNT = 256  # Every member now and then repeats a few contested tags.
_LOSER_SECONDS = 1.0  # A member that pauses for this long, as before a takeover, is not racing.
_MIN_RACER_COUNT = 24


class ClaimQueues:
    def __init__(self, credits: CreditPool) -> None:
        self.bulk_claim_count = 0
        self._credits = credits
        self._shard_queues: dict[int, CallQueue] = collections.defaultdict(
            lambda: credits.create_queue(_RUNNING_CLAIM_BYTES, min_charge=_CLAIM_CHARGE_BYTES)
        )
        self._loss_times: collections.OrderedDict[int, float] = collections.OrderedDict()  # By member.

    def choose_queue(self, member_number: int, shard: int, is_urgent: bool, now: float) -> CallQueue:
        loss_times = self._loss_times
        while loss_times and now - next(iter(loss_times.values())) > _LOSER_SECONDS:
            loss_times.popitem(last=False)
        if len(loss_times) >= _MIN_RACER_COUNT and member_number in loss_times:
            self.bulk_claim_count += 1
            return self._credits.bulk_queue
        self._credits.scheduler.record_claim(member_number, is_urgent)
        return self._shard_queues[shard]

    def has_backlog(self) -> bool:
        return any(queue.queued_cost for queue in self._shard_queues.values())

    def record_result(self, member_number: int, result: ClaimResult, now: float) -> None:
        self._loss_times.pop(member_number, None)
        if len(result.claim_ids) // 8 > max(
            _MIN_CONTESTED_COUNT, _MIN_CONTESTED_FRACTION * len(result.states)
        ):
            self._loss_times[member_number] = now
