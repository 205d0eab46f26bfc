"""Tells a process that it replicates more slowly than its peers, so that it hands over its leaderships.

A leader cannot judge itself, because its own slow link or CPU looks like load on all of its followers. But it
also follows other groups, whose leaders give it the same entries as its peers. The time of an acknowledgement
includes the link, the event loop and the disk (journal/slow-registries.md).
"""

import dataclasses
import logging
import math
import statistics

from bodega.raft.messages import AppendRequest, AppendResponse

logger = logging.getLogger(__name__)

# A follower lags in an interval if its mean delay exceeds the margin plus this multiple of its peers' median.
_LAG_FACTOR = 3.0
_LAG_MARGIN_SECONDS = 0.05
_MIN_LAGGING_INTERVALS = 3  # Consecutive ones. A single slow sync is no reason for an election.
_MAX_SAMPLE_SECONDS = 10.0  # The request or the term has probably been lost by then.
_NOTICE_SECONDS = 2.5  # For how long a leader's entries and its LagNotice count.
_HOLD_RANGE_SECONDS = (30.0, 600.0)


@dataclasses.dataclass(slots=True)
class _FollowerTimes:
    group: str = ""  # Of the last request that was timed.
    awaited_index: int = 0  # Its last entry, until that is acknowledged.
    send_time: float = 0.0
    min_seconds: float = math.inf  # The distance and the disk's usual sync, which are no delay.
    total_seconds: float = 0.0  # Of the acknowledgements in this interval.
    sample_count: int = 0
    lagging_interval_count: int = 0


class FollowerTimer:
    """The leader's side. It times one request per follower at a time, over all groups of the process."""

    def __init__(self) -> None:
        self._followers: dict[str, _FollowerTimes] = {}

    def record_request(self, group: str, peer: str, request: AppendRequest, now: float) -> None:
        times = self._followers.get(peer) or self._followers.setdefault(peer, _FollowerTimes())
        last_index = request.previous_index + len(request.entries)
        is_catching_up = last_index < request.commit_index
        if not is_catching_up and (not times.awaited_index or now - times.send_time > _MAX_SAMPLE_SECONDS):
            times.group, times.awaited_index, times.send_time = group, last_index, now

    def record_response(self, group: str, peer: str, response: AppendResponse, now: float) -> None:
        times = self._followers.get(peer)
        if times and 0 < times.awaited_index <= response.match_index and times.group == group:
            times.awaited_index = 0
            times.min_seconds = min(times.min_seconds, now - times.send_time)
            times.total_seconds += now - times.send_time
            times.sample_count += 1

    def finish_interval(self) -> list[tuple[str, str]]:
        """Return each lagging follower with one of its groups. A silent one is left out of the comparison."""
        delays = {
            peer: times.total_seconds / times.sample_count - times.min_seconds
            for peer, times in self._followers.items()
            if times.sample_count
        }
        lagging_peers = []
        for peer, delay_seconds in delays.items():
            times, other_delays = self._followers[peer], [delays[other] for other in delays if other != peer]
            max_seconds = _LAG_MARGIN_SECONDS + _LAG_FACTOR * statistics.median_high(
                other_delays or [math.inf]
            )
            times.lagging_interval_count = (times.lagging_interval_count + 1) * (delay_seconds > max_seconds)
            times.total_seconds, times.sample_count = 0.0, 0
            if times.lagging_interval_count >= _MIN_LAGGING_INTERVALS:
                lagging_peers.append((peer, times.group))
        return lagging_peers


class LagVerdict:
    """The follower's side. One leader's notice may be due to the link between the two, so most must agree."""

    def __init__(self) -> None:
        self.entry_times: dict[str, float] = {}  # By leader: when its last entries arrived.
        self._notice_times: dict[str, float] = {}
        self._hold_seconds = 0.0
        self._end_time = -math.inf

    def is_lagging(self, now: float) -> bool:
        return now < self._end_time

    def record_notice(self, leader: str, now: float) -> None:
        """The delay may end only because the leaderships have left, so each relapse doubles the hold."""
        self._notice_times[leader] = now
        leaders = [name for name, time in self.entry_times.items() if now - time < _NOTICE_SECONDS]
        names = [name for name in leaders if now - self._notice_times.get(name, -math.inf) < _NOTICE_SECONDS]
        if 2 * len(names) <= len(leaders):
            return
        if not self.is_lagging(now):
            min_seconds, max_seconds = _HOLD_RANGE_SECONDS
            is_relapse = now - self._end_time < max_seconds
            self._hold_seconds = min(2 * self._hold_seconds, max_seconds) if is_relapse else min_seconds
            logger.warning("leading no group while entries are acknowledged late to %s", ", ".join(names))
        self._end_time = now + self._hold_seconds
