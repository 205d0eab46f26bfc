"""Turns successive observations of a cluster into the figures and time series that the dashboard shows."""

import bisect
import collections
import itertools

import msgspec

from bodega.cluster.status import ClusterStatus, Observation
from bodega.protocol.latency import BUCKET_BOUNDS_SECONDS
from bodega.protocol.topology import LEDGER_GROUP

_MAX_SAMPLE_COUNT = 600
_RATE_SAMPLE_COUNT = 30


class Sample(msgspec.Struct):
    time: float  # Unix time.
    done_tag_count: int | None
    done_tags_per_second: float | None
    live_member_count: int | None
    released_tag_count: int  # Freed by an expiry, for others to take over.
    claim_p99_ms: float | None  # The upper bound of its histogram bucket; None without claims.


class MemberRow(msgspec.Struct):
    name: str
    session_count: int = 0
    accepted_record_count: int = 0  # In its open sessions.


class Snapshot(msgspec.Struct):
    status: ClusterStatus
    registered_tag_count: int
    remaining_seconds: float | None  # For the tags registered so far, at the recent rate.
    duplicates_avoided_count: int  # Answers of "done" since each process started.
    members: list[MemberRow]
    samples: list[Sample]


class Timeline:
    """Keeps the whole run in bounded memory by halving the resolution whenever it is full."""

    def __init__(self) -> None:
        self._samples: list[Sample] = []
        self._done_counts: collections.deque[tuple[float, int]] = collections.deque(maxlen=_RATE_SAMPLE_COUNT)
        self._latency_counts: dict[tuple[str, int], list[int]] = {}  # By process name and pid.
        self._observation_count = 0
        self._stride = 1

    def add_observation(self, time: float, observation: Observation) -> Snapshot:
        status, survey, ledger = observation
        shards = [group.name for group in status.groups if group.name != LEDGER_GROUP]

        def sum_over_shards(metric_name: str) -> int:
            return sum(survey.get_highest_metric(shard, metric_name) or 0 for shard in shards)

        members: dict[int, MemberRow] = {}
        for session in ledger.sessions if ledger else ():
            member = members.setdefault(session.member_number, MemberRow(session.member_name))
            member.session_count += 1
            member.accepted_record_count += session.accepted_record_count
        if status.done_tag_count is not None:
            self._done_counts.append((time, status.done_tag_count))
        sample = Sample(
            time=time,
            done_tag_count=status.done_tag_count,
            done_tags_per_second=None if status.done_tag_count is None else self._compute_rate(2),
            live_member_count=len(members) if ledger else None,
            released_tag_count=sum_over_shards("released_tags_total"),
            claim_p99_ms=self._compute_claim_p99_ms(observation),
        )
        samples = [*self._samples, sample]
        self._retain_sample(sample)

        registered_count = sum_over_shards("registered_tag_count")
        rate = self._compute_rate(_RATE_SAMPLE_COUNT)
        replicas = [replica for shard in shards for replica in survey.get_replicas(shard)]
        return Snapshot(
            status=status,
            registered_tag_count=registered_count,
            remaining_seconds=max(0, registered_count - self._done_counts[-1][1]) / rate if rate else None,
            duplicates_avoided_count=int(
                sum(replica.metrics.get("done_answers_total", 0) for replica in replicas)
            ),
            members=sorted(members.values(), key=lambda member: -member.accepted_record_count),
            samples=samples,
        )

    def _retain_sample(self, sample: Sample) -> None:
        if self._observation_count % self._stride == 0:
            self._samples.append(sample)
        self._observation_count += 1
        if len(self._samples) > _MAX_SAMPLE_COUNT:
            del self._samples[1::2]
            self._stride *= 2

    def _compute_rate(self, sample_count: int) -> float | None:
        recent = list(self._done_counts)[-sample_count:]
        if len(recent) < 2 or recent[-1][0] <= recent[0][0]:
            return None
        return max(0, recent[-1][1] - recent[0][1]) / (recent[-1][0] - recent[0][0])

    def _compute_claim_p99_ms(self, observation: Observation) -> float | None:
        """Use the claims since the last observation, on the processes that answered both times."""
        previous, self._latency_counts = (
            self._latency_counts,
            {
                (name, status.pid): status.claim_latency.counts
                for name, status in observation.survey.statuses.items()
                if status.claim_latency is not None
            },
        )
        new_counts = [
            sum(
                counts[bucket] - previous[key][bucket]
                for key, counts in self._latency_counts.items()
                if key in previous
            )
            for bucket in range(len(BUCKET_BOUNDS_SECONDS))
        ]
        if not sum(new_counts):
            return None
        bucket = bisect.bisect_left(list(itertools.accumulate(new_counts)), 0.99 * sum(new_counts))
        return 1000 * min(BUCKET_BOUNDS_SECONDS[bucket], BUCKET_BOUNDS_SECONDS[-2])
