"""Turns successive observations of a cluster into the figures and time series that the dashboard shows."""

import bisect
import itertools

import msgspec

from bodega.cluster.access.members import MemberReport
from bodega.cluster.curves import RunCurves
from bodega.cluster.dashboard.activity import Activity, ActivityMeter, get_run_state
from bodega.cluster.dashboard.takeovers import LostLeaseRow
from bodega.cluster.health.status import ClusterStatus, Observation
from bodega.cluster.report import RunReport
from bodega.protocol.latency import BUCKET_BOUNDS_SECONDS

_MAX_SAMPLE_COUNT = 600


class Sample(msgspec.Struct):
    time: float  # Unix time.
    done_tag_count: int | None
    done_tags_per_second: float | None
    live_member_count: int | None
    freed_tag_count: int | None  # Freed by an expiry, for others to take over.
    claim_p99_ms: float | None  # The upper bound of its histogram bucket; None without claims.


class Progress(msgspec.Struct):
    registered_tag_count: int | None  # Without the excluded ones.
    exclusion_count: int  # Of registered and unregistered records, once per member that excludes them.
    activity: Activity | None  # None during an outage.
    samples: list[Sample]


class Snapshot(msgspec.Struct):
    """None stands for unknown, here and in the parts."""

    status: ClusterStatus
    progress: Progress
    members: list[MemberReport]
    lost_leases: list[LostLeaseRow] | None
    curves: RunCurves | None
    stale_curves_time: float | None  # Unix time of `curves`, if the ledger has not sent them this time.
    report: RunReport | None


class Timeline:
    """Keeps the whole run in bounded memory by halving the resolution whenever it is full."""

    def __init__(self) -> None:
        self._samples: list[Sample] = []
        self._meter = ActivityMeter()
        self._latency_counts: dict[tuple[str, int], list[int]] = {}  # By process name and pid.
        self._observation_count = 0
        self._stride = 1

    def add_observation(
        self, time: float, observation: Observation, last_verdict_time: float | None = None
    ) -> Progress:
        status, poll, ledger, _ = observation
        groups = [group.name for group in status.groups]
        registered_count = poll.sum_current_metric(groups, "registered_tag_count")
        excluded_count = poll.sum_current_metric(groups, "excluded_registered_tag_count") or 0
        if registered_count is not None:
            registered_count -= excluded_count
        activity = None
        if ledger and (status.is_serving or status.is_paused) and registered_count is not None:
            state = get_run_state(ledger, registered_count, bool(status.is_paused))
            activity = self._meter.add_summary(time, ledger, state, last_verdict_time)
        else:
            self._meter.record_outage()
        sample = Sample(
            time=time,
            done_tag_count=status.done_tag_count,
            done_tags_per_second=activity.records_per_second if activity else None,
            live_member_count=len({session.member_number for session in ledger.sessions}) if ledger else None,
            freed_tag_count=poll.sum_current_metric(groups, "released_tags_total"),
            claim_p99_ms=self._compute_claim_p99_ms(observation),
        )
        samples = [*self._samples, sample]
        self._retain_sample(sample)
        exclusion_count = poll.sum_current_metric(groups, "exclusion_count") or 0
        return Progress(registered_count, exclusion_count, activity, samples)

    def _retain_sample(self, sample: Sample) -> None:
        if self._observation_count % self._stride == 0:
            self._samples.append(sample)
        self._observation_count += 1
        if len(self._samples) > _MAX_SAMPLE_COUNT:
            del self._samples[1::2]
            self._stride *= 2

    def _compute_claim_p99_ms(self, observation: Observation) -> float | None:
        """Use the claims since the last observation, on the processes that answered both times."""
        previous, self._latency_counts = (
            self._latency_counts,
            {
                (name, status.pid): status.claim_latency.counts
                for name, status in observation.poll.statuses.items()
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
