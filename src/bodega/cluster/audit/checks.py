"""Checks the stored state of a cluster against itself, under load or after starting it for the purpose.

A server repairs damage as soon as it reads it, so the audit also reports what was repaired meanwhile.
"""

import asyncio
import contextlib
import logging
from collections import Counter
from collections.abc import AsyncIterator, Iterable

import msgspec
import numpy as np

from bodega.cluster.audit.startup import run_for_audit
from bodega.cluster.audit.temporary_copy import AuditCopy
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.exclusions.snapshot import fetch_policies, fetch_shard_counts
from bodega.cluster.health.forks import describe_forks
from bodega.cluster.health.status import poll_cluster
from bodega.cluster.model_replay import verify_log_sample
from bodega.migrations.cluster.initial_version import check_initial_version
from bodega.node.blob_copies import count_blob_copies, count_version_copies, iter_accepted_updates
from bodega.node.status_poll import StatusPoll
from bodega.protocol.blobs import BlobLocation
from bodega.protocol.digests import BlobHasher
from bodega.protocol.errors import BodegaError, InputError, NotFoundError, NotLeaderError, OutcomeUnknownError
from bodega.protocol.ledger_messages import (
    GetLedgerSummary,
    LedgerSummary,
    ListModelVersions,
    ModelVersion,
    WatchControlState,
)
from bodega.protocol.process_messages import GetStateDigest, StateDigest
from bodega.protocol.shard_messages import CountDoneTags
from bodega.protocol.stores.store_messages import HashBlob, ReadChunk
from bodega.protocol.timeouts import POSITION_WAIT_SECONDS
from bodega.protocol.topology import ProcessRole, format_shard_group
from bodega.protocol.versions import CLUSTER_VERSION_6
from bodega.runtime.tasks import unwrap_exception_group
from bodega.transport.router import CALL_TIMEOUT_SECONDS, Router

logger = logging.getLogger(__name__)

_CALL_TIMEOUT_SECONDS = 15.0
_SCAN_TIMEOUT_SECONDS = 4 * 3600.0  # A scan reads a replica's whole index.
_REPLAY_TIMEOUT_SECONDS = 600.0  # Reads from stores that are down are repeated for ever.
_MIN_CONCURRENT_SCANS = 8  # Of groups. A larger cluster scans one per registry process.
_MIN_CONCURRENT_COPIES, _CONCURRENT_COPIES_PER_STORE = 24, 2
_DIGEST_ATTEMPT_COUNT = 6
_RATE_SAMPLE_SECONDS = 0.2
_POLL_SECONDS = 0.2


class AuditReport(msgspec.Struct):
    passed: bool = False
    findings: list[str] = []  # Damage, a mismatch, or a part that could not be checked.
    notes: list[str] = []  # Repairs and accepted losses, which need no action.
    replica_count: int = 0
    done_tag_count: int = 0
    accepted_update_count: int = 0
    model_version_count: int = 0
    exclusion_count: int = 0  # A record counts once for each member that excludes it.


async def audit_cluster(cluster: ClusterDirectory) -> AuditReport:
    """A cluster that is local and wholly stopped is started on a temporary copy, and stopped again."""
    report = AuditReport()
    is_stopped = cluster.is_stopped()
    if not is_stopped and cluster.is_idle(cluster.read_topology()):
        raise InputError(
            f"no process runs from {cluster.path}, and it lacks some nodes' directories; "
            "put them back, or start the cluster"
        )
    async with contextlib.AsyncExitStack() as cleanup:
        if is_stopped:
            cluster = AuditCopy(cluster)
            report.findings += await cleanup.enter_async_context(run_for_audit(cluster))
        async with cluster.connect_as_operator() as router:
            await _Audit(router, report).run(has_just_started=is_stopped)
            try:
                await check_initial_version(cluster, router)
            except BodegaError as error:
                report.findings.append(f"the initial model is not confirmed: {error}")
            try:
                async with asyncio.timeout(_REPLAY_TIMEOUT_SECONDS):
                    if not report.findings:  # Otherwise a store or the ledger may be down.
                        logger.info("replaying a slice of each log segment")
                        await verify_log_sample(cluster.read_config().plan.model_schema, router)
            except (BodegaError, TimeoutError) as error:
                report.findings.append(f"a replay of the logged model versions has failed: {error!r}")
    if is_stopped and report.findings:
        report.notes.append(
            "the audit ran on a temporary copy, so nothing was repaired; "
            "to repair the stored data, run `bodega up` and audit again"
        )
    report.passed = not report.findings
    return report


def find_count_mismatches(
    record_counts: list[int], done_counts: list[int], max_update_number: int
) -> list[str]:
    """Compare per update, from number 1. Updates past `record_counts` were accepted during the audit."""
    padded_counts = done_counts + [0] * (len(record_counts) - len(done_counts))
    mismatches = [
        f"update {number} has {record_count} records in the ledger but {done_count} done tags on the shards"
        for number, (record_count, done_count) in enumerate(
            zip(record_counts, padded_counts, strict=False), 1
        )
        if record_count != done_count
    ]
    if orphan_count := sum(done_counts[max_update_number:]):
        mismatches.append(f"{orphan_count} done tags belong to no accepted update")
    return mismatches


def find_version_errors(versions: list[ModelVersion], accepted_update_count: int) -> list[str]:
    """Each version must add the next updates, so that every aggregated update is in exactly one.

    A checkpoint that ends or drops a log segment may add none.
    """
    errors = []
    last_update_number, may_have_log = -1, False
    for expected_version, model in enumerate(versions):
        if model.version != expected_version:
            errors.append(f"model version {model.version} is stored where {expected_version} is expected")
        min_number = last_update_number + (model.is_logged or not may_have_log)
        if not min_number <= model.last_update_number <= (accepted_update_count if model.version else 0):
            errors.append(
                f"model version {model.version} ends at update {model.last_update_number}, its predecessor "
                f"at {last_update_number}, and {accepted_update_count} updates are accepted"
            )
        last_update_number = model.last_update_number
        may_have_log |= model.is_logged
    return errors


async def check_exclusions(router: Router, report: AuditReport) -> None:
    """A shard must have the ledger's policies, and must not have granted a tag reported as excluded."""
    policies = await fetch_policies(router)
    for shard, counts in enumerate(await fetch_shard_counts(router, policies, verifies_tags=True)):
        group = format_shard_group(shard)
        shard_policies = {count.policy.member_number: count.policy for count in counts}
        for number, expected in policies.by_member.items():
            policy = shard_policies.get(number)
            if policy is None or (policy != expected and policy.ledger_position <= expected.ledger_position):
                report.findings.append(f"{group} has the exclusion policy {policy}, expected {expected}")
        for count in counts:
            report.exclusion_count += count.tag_count
            if count.violation_count:
                report.findings.append(
                    f"{count.violation_count} tags on {group} were claimed or trained after they were "
                    f"reported as excluded to member {count.policy.member_number}"
                )


class _Audit:
    def __init__(self, router: Router, report: AuditReport) -> None:
        self._router = router
        self._report = report
        registry_count = len(router.topology.get_process_names(ProcessRole.REGISTRY))
        self._scan_slots = asyncio.Semaphore(max(_MIN_CONCURRENT_SCANS, registry_count))

    async def run(self, has_just_started: bool) -> None:
        first_poll = await poll_cluster(self._router, CALL_TIMEOUT_SECONDS)
        self._report.findings += map(" ".join, describe_forks(self._router.topology, first_poll))
        logger.info("comparing the replicas")
        await asyncio.gather(*map(self._compare_replicas, self._router.topology.replicas))
        try:
            summary = await self._fetch_summary()
            await self._check_versions(summary)
            logger.info("verifying the copies of models and updates")
            await self._check_blobs(summary)
            logger.info("counting the done tags")
            await self._check_done_counts(summary)
            await check_exclusions(self._router, self._report)
        except BodegaError as error:
            self._report.findings.append(f"the audit is incomplete: {error}")
        last_poll = await poll_cluster(self._router, CALL_TIMEOUT_SECONDS)
        self._report_repairs(StatusPoll() if has_just_started else first_poll, last_poll)

    async def _fetch_summary(self) -> LedgerSummary:
        return await self._router.call_leader(GetLedgerSummary(), _CALL_TIMEOUT_SECONDS)

    async def _poll_group(self, group: str) -> StatusPoll:
        poll = StatusPoll()
        await poll.ask_processes(self._router, self._router.topology.replicas[group], CALL_TIMEOUT_SECONDS)
        return poll

    async def _compare_replicas(self, group: str) -> None:
        async with self._scan_slots:
            poll = await self._poll_group(group)
            names = []
            for name in self._router.topology.replicas[group]:
                if poll.is_caught_up(group, name):
                    names.append(name)
                else:
                    cause = poll.errors.get(name, "it is not caught up")
                    self._report.findings.append(f"{group} on {name} was not checked: {cause}")
            attempts = []
            for attempt in range(_DIGEST_ATTEMPT_COUNT):
                digests = await self._fetch_digests(group, names, await self._choose_index(group, attempt))
                names = list(digests)
                if len(index_counts := Counter(digest.applied_index for digest in digests.values())) <= 1:
                    break
                attempts += [(count, index, digests) for index, count in index_counts.items()]
            else:
                _, index, digests = max(attempts, key=lambda attempt: attempt[:2])
                self._report.findings += [
                    f"{group} on {name} was not compared: it is at index {digest.applied_index}, not {index}"
                    for name, digest in digests.items()
                    if digest.applied_index != index
                ]
                names = [name for name in digests if digests[name].applied_index == index]
                digests = {name: digests[name] for name in names}
        self._report.replica_count += len(digests)
        counts = Counter(digest.digest for digest in digests.values())
        if len(counts) > 1:
            outliers = [name for name, digest in digests.items() if 2 * counts[digest.digest] <= len(digests)]
            self._report.findings.append(
                f"the replicas of {group} disagree at log index {digests[names[0]].applied_index}; "
                f"outside any majority: {', '.join(outliers)}"
            )

    async def _choose_index(self, group: str, attempt: int) -> int:
        """Return a log index that no replica has passed, and that a busy group will reach soon."""

        async def fetch_last_index() -> int:
            replicas = (await self._poll_group(group)).get_replicas(group)
            return max((replica.status.last_index for replica in replicas), default=0)

        earlier_index = await fetch_last_index()
        await asyncio.sleep(_RATE_SAMPLE_SECONDS)
        last_index = await fetch_last_index()
        return last_index + (attempt + 1) * max(0, last_index - earlier_index) + attempt

    async def _fetch_digests(self, group: str, names: list[str], index: int) -> dict[str, StateDigest]:
        request = GetStateDigest(group, index, POSITION_WAIT_SECONDS)
        digests = {}

        async def fetch_digest(name: str) -> None:
            try:
                digests[name] = await self._router.call_process(name, request, _SCAN_TIMEOUT_SECONDS)
            except BodegaError as error:
                self._report.findings.append(f"{group} on {name} cannot be read: {error}")

        await asyncio.gather(*map(fetch_digest, names))
        return digests

    async def _check_versions(self, summary: LedgerSummary) -> None:
        version_count = summary.model.version + 1 if summary.model else 0
        versions: list[ModelVersion] = []
        while len(versions) < version_count:
            page = await self._router.call_leader(ListModelVersions(len(versions)), _CALL_TIMEOUT_SECONDS)
            if not page:
                raise NotFoundError(f"the ledger lists {len(versions)} of {version_count} model versions")
            versions += page
        self._report.model_version_count = version_count
        self._report.findings += find_version_errors(versions[:version_count], summary.accepted_update_count)

    async def _iter_needed_blobs(self, summary: LedgerSummary) -> AsyncIterator[BlobLocation]:
        """Yield the newest model, its log, the updates that it lacks, and the retained versions."""
        if models := await self._router.call_leader(
            ListModelVersions(0, is_retained=True), _CALL_TIMEOUT_SECONDS
        ):
            for location in models[-1].blob_locations:
                yield location
            async for update in iter_accepted_updates(
                self._router, models[-1].log_start_number, summary.accepted_update_count
            ):
                if not update.is_lost:
                    yield update.location
            for model in models[:-1]:
                if not models[-1].find_segment(model.version):
                    for location in model.weight_locations:
                        yield location

    async def _verify_copies(self, summary: LedgerSummary) -> None:
        """Each store hashes its own copies: together they have about 25 times a model's bytes."""
        control = await self._router.call_leader(WatchControlState(-1), _CALL_TIMEOUT_SECONDS)
        can_hash = control is not None and control.cluster_version >= CLUSTER_VERSION_6
        compute_digest = self._fetch_blob_digest if can_hash else self._compute_blob_digest
        silent_stores: set[str] = set()
        slot_count = _CONCURRENT_COPIES_PER_STORE * len(self._router.topology.active_stores)
        slots, findings = asyncio.Semaphore(max(_MIN_CONCURRENT_COPIES, slot_count)), []

        async def verify_copy(store: str, blob_name: str, digest: bytes) -> None:
            try:
                if await compute_digest(store, blob_name, digest) != digest:
                    findings.append(f"{blob_name} on {store} does not match its digest")
            except NotFoundError:
                pass  # The count of copies reports it. So do the repairs, if it was dropped as damaged.
            except OutcomeUnknownError as error:
                if store not in silent_stores:
                    findings.append(f"{store} was not checked from {blob_name} on: {error}")
                silent_stores.add(store)
            except BodegaError as error:
                findings.append(f"{blob_name} on {store} was not checked: {error}")
            finally:
                slots.release()

        try:
            with unwrap_exception_group():
                async with asyncio.TaskGroup() as tasks:
                    async for blob_name, digest, receipt_stores in self._iter_needed_blobs(summary):
                        for store in self._router.topology.get_blob_stores(blob_name, receipt_stores):
                            if store not in silent_stores:
                                await slots.acquire()
                                tasks.create_task(verify_copy(store, blob_name, digest))
        finally:
            self._report.findings += sorted(findings)

    async def _check_blobs(self, summary: LedgerSummary) -> None:
        await self._verify_copies(summary)
        for copies in await count_blob_copies(self._router, self._router.topology):
            if not copies.has_quorum:
                self._report.findings.append(
                    f"{copies.key[0]} is on only {copies.copy_count} of its {copies.store_count} stores"
                )
        retained_versions = await count_version_copies(self._router, self._router.topology)
        for retained, copy_count, is_moving in retained_versions[:-1]:
            if not copy_count:
                self._report.findings.append(
                    f"no store that responds has the retained model version {retained.version}; "
                    "if it is lost, run `bodega model forget`"
                )
            elif is_moving:
                self._report.notes.append(
                    f"a store lacks its copy of the retained model version {retained.version}"
                )

    async def _fetch_blob_digest(self, store: str, blob_name: str, digest: bytes) -> bytes:
        return await self._router.call_process(store, HashBlob((blob_name, digest)), _CALL_TIMEOUT_SECONDS)

    async def _compute_blob_digest(self, store: str, blob_name: str, digest: bytes) -> bytes:
        """Before cluster version 6, a store may lack HashBlob."""
        hasher = BlobHasher(digest)
        offset = 0
        while True:
            chunk = await self._router.call_process(store, ReadChunk(blob_name, digest, offset))
            hasher.add_bytes(chunk.data)
            offset += len(chunk.data)
            if offset >= chunk.byte_count or not chunk.data:
                return hasher.compute_digest()

    async def _check_done_counts(self, summary: LedgerSummary) -> None:
        updates = iter_accepted_updates(self._router, 0, summary.accepted_update_count)
        record_counts = []
        async for update in updates:
            record_counts.append(update.record_count)
            if update.is_lost:
                self._report.notes.append(
                    f"update {update.update_number} was lost and skipped, so the model lacks its "
                    f"{update.record_count} records"
                )
        if (len(record_counts), sum(record_counts)) != (
            summary.accepted_update_count,
            summary.accepted_record_count,
        ):
            self._report.findings.append(
                f"the ledger lists {len(record_counts)} updates with {sum(record_counts)} records, "
                f"but counts {summary.accepted_update_count} with {summary.accepted_record_count}"
            )
        done_counts = np.zeros(0, np.int64)

        async def add_shard_counts(shard: int) -> None:
            nonlocal done_counts
            async with self._scan_slots:
                counts = await self._count_done_tags(shard, summary.ledger_position)
            done_counts = np.pad(done_counts, (0, max(0, len(counts) - len(done_counts))))
            done_counts[: len(counts)] += counts

        await asyncio.gather(*map(add_shard_counts, range(len(self._router.topology.replicas) - 1)))
        max_update_number = (await self._fetch_summary()).accepted_update_count
        self._report.findings += find_count_mismatches(record_counts, done_counts.tolist(), max_update_number)
        self._report.accepted_update_count = len(record_counts)
        self._report.done_tag_count = int(done_counts[: len(record_counts)].sum())

    async def _count_done_tags(self, shard: int, ledger_position: int) -> np.typing.NDArray[np.uint32]:
        """Count on the shard's leader, once it has read the ledger's events up to `ledger_position`."""
        group = format_shard_group(shard)
        deadline = asyncio.get_running_loop().time() + _CALL_TIMEOUT_SECONDS
        while True:
            leader = (await self._poll_group(group)).find_leader(group)
            if leader is not None and leader.metrics.get("read_ledger_position", -1) >= ledger_position:
                with contextlib.suppress(NotLeaderError):
                    return await self._read_count_pages(shard, leader.process_name)
            if asyncio.get_running_loop().time() > deadline:
                raise OutcomeUnknownError(f"{group} has no leader that has reached {ledger_position=}")
            await asyncio.sleep(_POLL_SECONDS)

    async def _read_count_pages(self, shard: int, process_name: str) -> np.typing.NDArray[np.uint32]:
        counts = np.zeros(0, np.uint32)
        while True:
            request = CountDoneTags(shard, len(counts) + 1)
            page = await self._router.call_process(process_name, request, _SCAN_TIMEOUT_SECONDS)
            page_counts = np.frombuffer(page.counts, "<u4")
            if not page.has_more:
                return np.concatenate([counts, page_counts])
            counts = np.concatenate([counts, np.pad(page_counts, (0, request.max_count - len(page_counts)))])

    def _report_repairs(self, first_poll: StatusPoll, last_poll: StatusPoll) -> None:
        earlier_damage = _list_damage(first_poll, self._router.topology.replicas)
        for subject, (count, cause) in _list_damage(last_poll, self._router.topology.replicas).items():
            if count > earlier_damage.get(subject, (0, ""))[0]:
                self._report.findings.append(f"{subject} was found damaged, and repairs itself: {cause}")
            else:
                self._report.notes.append(f"{subject} was found damaged before this audit: {cause}")
        for name, status in last_poll.statuses.items():
            if count := int(status.metrics.get("repaired_blobs_total", 0)):
                self._report.notes.append(f"{name} has fetched {count} missing blobs since it started")


def _list_damage(poll: StatusPoll, groups: Iterable[str]) -> dict[str, tuple[int, str]]:
    """Return how often each replica or store was found damaged since its process started, and why."""
    damage = {
        f"{group} on {replica.process_name}": (replica.status.damage_count, str(replica.status.last_damage))
        for group in groups
        for replica in poll.get_replicas(group)
        if replica.status.damage_count
    }
    for name, status in poll.statuses.items():
        if count := int(status.metrics.get("corrupt_blobs_total", 0)):
            damage[name] = count, f"{count} blobs failed their checksum"
    return damage
