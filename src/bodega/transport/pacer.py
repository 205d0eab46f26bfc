"""Gives members the part of a byte rate that other servers leave, one member after another.

TCP shares a full link by connection, so hundreds of members starve the few connections of a fold. Below the
link's rate there is no such competition. store/pacing.py chooses the rate; see journal/admission.md.
"""

import asyncio
import dataclasses
import math
from collections.abc import Callable, Hashable

_BURST_SECONDS = 0.05
_MAX_DEBT_SECONDS = 2.0  # Of the rate. A burst of priority bytes delays members no longer than this.
_MIN_MEMBER_FRACTION = 0.1  # Of the rate, however many priority bytes there are.
_TURN_TIMEOUT_SECONDS = 30.0  # A member on a slow link needs seconds between two requests.


@dataclasses.dataclass(slots=True)
class _Turn:
    """A member's position in the queue, which it keeps between the requests of a transfer."""

    remaining_bytes: int
    grant_time: float
    items: dict[Hashable, tuple[int, Callable[[], None]]] = dataclasses.field(default_factory=dict)


class Pacer:
    """The member whose turn began first takes all that it can, so few transfers are unfinished at a time."""

    def __init__(self) -> None:
        self.turn_bytes = 0  # After this many, a member moves to the end of the queue.
        self.byte_count = 0  # Granted or charged, with or without a limit.
        self._bytes_per_second = math.inf
        self._turns: dict[Hashable, _Turn] = {}  # By member, oldest first.
        self._members: dict[Hashable, Hashable] = {}  # By waiting item.
        self._free_time = self._guaranteed_time = -math.inf  # The next grant follows the earlier of the two.
        self._timer: asyncio.TimerHandle | None = None

    @property
    def bytes_per_second(self) -> float:
        return self._bytes_per_second

    @property
    def waiting_count(self) -> int:
        return len(self._members)

    def set_rate(self, bytes_per_second: float) -> None:
        self._bytes_per_second, now = bytes_per_second, asyncio.get_running_loop().time()
        self._turns = {
            member: turn
            for member, turn in self._turns.items()
            if turn.items or now - turn.grant_time < _TURN_TIMEOUT_SECONDS
        }

    def count_members(self, max_idle_seconds: float) -> int:
        """Count those that wait, or have had a grant within `max_idle_seconds`."""
        min_time = asyncio.get_running_loop().time() - max_idle_seconds
        return sum(bool(turn.items) or turn.grant_time >= min_time for turn in self._turns.values())

    def try_grant(self, member: Hashable, byte_count: int) -> bool:
        """Grant the bytes at once if no limit applies. The order of the turns is kept for a later one."""
        if self._bytes_per_second < math.inf:
            return False
        self._grant_bytes(member, byte_count, asyncio.get_running_loop().time())
        return True

    def charge_bytes(self, byte_count: int) -> None:
        """Count bytes that do not wait."""
        self.byte_count += byte_count
        if self._bytes_per_second < math.inf:
            now = asyncio.get_running_loop().time()
            end_time = max(self._free_time, now - _BURST_SECONDS) + byte_count / self._bytes_per_second
            self._free_time = min(end_time, now + _MAX_DEBT_SECONDS)

    def add_item(self, item: Hashable, member: Hashable, byte_count: int, start: Callable[[], None]) -> None:
        """`start` is called in a later iteration of the event loop, unless `item` is removed first."""
        loop = asyncio.get_running_loop()
        self._get_turn(member, loop.time()).items[item] = byte_count, start
        self._members[item] = member
        self._timer = self._timer or loop.call_later(0, self._start_items)

    def remove_item(self, item: Hashable) -> bool:
        """Return whether `item` was waiting."""
        if item not in self._members:
            return False
        del self._turns[self._members.pop(item)].items[item]
        return True

    def _start_items(self) -> None:
        loop = asyncio.get_running_loop()
        now = loop.time()
        while self._members and (due_time := min(self._free_time, self._guaranteed_time)) <= now:
            member, turn = next(pair for pair in self._turns.items() if pair[1].items)
            byte_count, start = turn.items[item := next(iter(turn.items))]
            self.remove_item(item)
            self._grant_bytes(member, byte_count, now)
            self._guaranteed_time = now + byte_count / (_MIN_MEMBER_FRACTION * self._bytes_per_second)
            start()
        self._timer = loop.call_at(due_time, self._start_items) if self._members else None

    def _get_turn(self, member: Hashable, now: float) -> _Turn:
        return self._turns.get(member) or self._turns.setdefault(member, _Turn(self.turn_bytes, now))

    def _grant_bytes(self, member: Hashable, byte_count: int, now: float) -> None:
        self.charge_bytes(byte_count)
        turn = self._get_turn(member, now)
        turn.remaining_bytes, turn.grant_time = turn.remaining_bytes - byte_count, now
        if turn.remaining_bytes <= 0:
            turn.remaining_bytes = self.turn_bytes
            self._turns[member] = self._turns.pop(member)
