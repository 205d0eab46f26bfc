"""One lease and the calls that it fences: claim, submit and close."""

import asyncio
import contextlib
import dataclasses
from collections.abc import Callable, Mapping
from typing import Any, Self

import numpy as np
import numpy.typing as npt

from bodega.client.connection.history import HistoryVerifier
from bodega.client.connection.lease import EVENT_LOOP_RENEWAL_FRACTION, LeaseState, renew_lease
from bodega.client.connection.renewal_process import RenewalProcess
from bodega.client.connection.sampled_submission import UpdateEncoder, submit_update
from bodega.protocol.errors import BodegaError, SessionExpiredError
from bodega.protocol.identity import TlsIdentity
from bodega.protocol.ledger_messages import (
    AcceptUpdate,
    AssignSampling,
    CloseSession,
    Lease,
    OpenSession,
    Rejection,
    ShardClaims,
    Verdict,
)
from bodega.protocol.model.backlog_reports import BacklogReport
from bodega.protocol.model.sampled_blocks import UNSAMPLED
from bodega.protocol.records.offset_ranges import OFFSET_BYTES, encode_offset_ranges
from bodega.protocol.records.tags import TagArray
from bodega.protocol.run.features import PASSAGES, SAMPLED_UPLOADS, SUPPORTED_FEATURES
from bodega.protocol.run.manifest import RunManifest
from bodega.protocol.run.steering import Directive
from bodega.protocol.shard_messages import ClaimReceipt, ClaimTags, TagState
from bodega.protocol.stores.buffers import BlobData
from bodega.protocol.versions import RELEASE
from bodega.transport.router import Router

CLOSE_TIMEOUT_SECONDS = 3.0
_MAX_SAMPLED_SHARE = 0.05  # After a larger share, asking for a sample would only cost a round trip.


@dataclasses.dataclass(frozen=True, slots=True)
class ClaimOutcome:
    states: npt.NDArray[np.uint8]  # One TagState per tag.
    offsets: npt.NDArray[np.uint32]  # One per WON tag. A repeated tag repeats its offset.
    claim_ids: npt.NDArray[np.uint64]  # One per CONTESTED tag.
    ledger_position: int
    takeover_offsets: npt.NDArray[np.uint32]  # See ClaimResult. Equal to `offsets` if the field is absent.

    def repeat_answers(self, counts: npt.NDArray[np.intp]) -> Self:
        """Return the outcome of a claim that has each of this claim's tags `counts` times in a row."""
        return dataclasses.replace(
            self,
            states=self.states.repeat(counts),
            offsets=self.offsets.repeat(counts[self.states == TagState.WON.value]),
            claim_ids=self.claim_ids.repeat(counts[self.states == TagState.CONTESTED.value]),
        )


class Session:
    """A session that is renewed from `open` to `close`. Use `async with Session(router, test_tag)`.

    The event loop renews the lease. With `renewal_identity`, a subprocess does so whenever the event
    loop is blocked. `is_waiting` tells whether the holder has no claims or is blocked by the service,
    which counts as progress, as does each `report_progress`. `on_change` is called whenever
    `is_lease_valid` may have become true, and when the session ends.
    """

    def __init__(
        self,
        router: Router,
        test_tag: bytes,
        *,
        renewal_identity: TlsIdentity | None = None,
        is_waiting: Callable[[], bool] = lambda: False,
        on_change: Callable[[], None] = lambda: None,
        history: HistoryVerifier | None = None,
        describe_backlog: Callable[[], BacklogReport | None] = lambda: None,
        observe_directive: Callable[[Directive | None], None] = lambda _: None,
    ) -> None:
        self._router = router
        self.history = history or HistoryVerifier(router)
        self._test_tag = test_tag
        self._last_share = 0.0
        self._is_waiting = is_waiting
        self._on_change = on_change
        self._describe_backlog = describe_backlog
        self._observe_directive = observe_directive
        self._process = (
            RenewalProcess(renewal_identity, lambda: router.topology, router.runtime.network.get_certificate)
            if renewal_identity
            else None
        )
        self._lease = self._process.lease if self._process else LeaseState(asyncio.get_running_loop().time)
        self._receipts: dict[int, ClaimReceipt] = {}
        self._tasks: list[asyncio.Task[None]] = []
        self._ended = asyncio.Event()
        self._end_cause: BodegaError = SessionExpiredError("the session was closed")
        self.required_features: tuple[str, ...] = ()  # Of the run, as of the newest lease.
        self.was_closed = False  # Whether `close` ended it, before any expiry was known.

    async def __aenter__(self) -> Self:
        await self.open()
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    @property
    def session_id(self) -> int:
        return self._lease.session_id

    @property
    def has_ended(self) -> bool:
        return self._ended.is_set()

    @property
    def is_lease_valid(self) -> bool:
        """Whether the local deadline has not passed. Safe on any thread."""
        return not self._ended.is_set() and self._lease.age_seconds < self._lease.lease_seconds

    @property
    def has_current_directive(self) -> bool:
        """False from the end of a step that has blocked the event loop until that has renewed again."""
        return self._lease.has_current_reply

    @property
    def lacks_progress(self) -> bool:
        return self._lease.lacks_progress

    @property
    def lease_seconds(self) -> float:
        return self._lease.lease_seconds

    def get_progress_timeout_seconds(self, manifest: RunManifest) -> float:
        """Return the value of the latest lease, which follows `bodega settings`."""
        return self._lease.progress_timeout_seconds or manifest.progress_timeout_seconds

    def report_progress(self) -> None:
        """Safe on any thread."""
        self._lease.report_progress()

    async def open(self) -> None:
        """Retry until the ledger answers."""
        try:
            if self._process:
                await self._process.start()
                self._tasks.append(asyncio.create_task(self._process.supervise()))
            send_time = self._lease.get_time()
            runtime = self._router.runtime
            opening_id, certificate = runtime.random.randrange(1, 2**53), runtime.network.get_certificate()
            request = OpenSession(self._test_tag, opening_id, certificate, SUPPORTED_FEATURES, RELEASE)
            lease = await self._router.call_leader(request)
        except BaseException:
            await self.close()
            raise
        self._observe_lease(lease)
        self._lease.start_lease(lease, send_time)
        self._tasks.append(asyncio.create_task(self._renew_lease()))

    async def wait_until_ended(self) -> BodegaError:
        """Return why the session ended: SessionExpiredError, or a refusal such as AccessDeniedError."""
        await self._ended.wait()
        return self._end_cause

    async def claim(
        self,
        shard: int,
        tags: TagArray,
        timeout_seconds: float | None = None,
        skip_disk_reads: bool = False,
        slack_seconds: float = 0.0,
        report_takeovers: bool = False,
    ) -> ClaimOutcome:
        """Raise SessionExpiredError, or OutcomeUnknownError after `timeout_seconds`.

        After a timeout or cancellation the tags may be held: claim them again or close the session.
        Adjacent equal tags are sent once, and each of them gets the answer.
        """
        is_first = np.ones(len(tags), np.bool_)
        is_first[1:] = (tags[1:, 0] != tags[:-1, 0]) | (tags[1:, 1] != tags[:-1, 1])
        granted_count = self._receipts[shard].granted_count if shard in self._receipts else 0
        try:
            request = ClaimTags(
                shard,
                self.session_id,
                tags.compress(is_first, axis=0).tobytes(),
                granted_count,
                skip_disk_reads,
                report_takeovers,
                report_exclusions=True,
            )
            result = await self._router.call_leader(request, timeout_seconds, slack_seconds=slack_seconds)
        except SessionExpiredError as error:
            self._mark_ended(error)
            raise
        self.history.observe_mark(result.mark)
        known_receipt = self._receipts.get(shard)
        if known_receipt is None or result.receipt.granted_count > known_receipt.granted_count:
            self._receipts[shard] = result.receipt
        outcome = ClaimOutcome(
            np.frombuffer(result.states, np.uint8),
            np.frombuffer(result.offsets, "<u4"),
            np.frombuffer(result.claim_ids, "<u8"),
            result.ledger_position,
            np.frombuffer(
                result.offsets if result.takeover_offsets is None else result.takeover_offsets, "<u4"
            ),
        )
        return outcome if is_first.all() else outcome.repeat_answers(np.bincount(is_first.cumsum() - 1))

    @property
    def may_sample(self) -> bool:
        return SAMPLED_UPLOADS in self.required_features and self._last_share <= _MAX_SAMPLED_SHARE

    async def submit(
        self,
        update_id: str,
        base_version: int,
        offsets: Mapping[int, npt.NDArray[Any]],
        update: BlobData | UpdateEncoder,
        work: int = 0,
        slack_seconds: float = 0.0,
        rebased_version: int = 0,
        metrics: dict[str, float] | None = None,
        learning_rate: float = 0.0,
        trimmed_norm: float = 0.0,
    ) -> Verdict:
        """Upload `update`, which covers `offsets` (shard -> distinct offsets), and retry until a verdict.

        Only an encoder's update is sampled.
        """
        claims = [
            ShardClaims(shard, encode_offset_ranges(offsets[shard]), self._receipts[shard])
            for shard in sorted(offsets)
        ]
        for shard_claims in claims if PASSAGES in self.required_features else ():
            if len(shard_claims.ranges) > OFFSET_BYTES * len(shard_offsets := offsets[shard_claims.shard]):
                shard_claims.ranges, shard_claims.offsets = (
                    b"",
                    np.sort(shard_offsets).astype("<u4").tobytes(),
                )
        sampling = UNSAMPLED
        if callable(update) and self.may_sample and not rebased_version:
            sampling = await self._router.call_leader(AssignSampling(sum(map(len, offsets.values())), work))
        request = AcceptUpdate(
            self.session_id,
            update_id,
            base_version,
            claims,
            b"",
            [],
            self.history.get_marks(),
            work,
            features=SUPPORTED_FEATURES,
            metrics=metrics,
            learning_rate=learning_rate,
            trimmed_norm=trimmed_norm,
        )
        request.rebased_version = rebased_version
        verdict = await submit_update(self._router, request, update, sampling, slack_seconds)
        self._last_share = verdict.share
        self.history.observe_mark(verdict.mark)
        self._observe_directive(verdict.directive)
        if verdict.rejection == Rejection.SESSION_EXPIRED:
            self._mark_ended(SessionExpiredError(f"session {self.session_id} has expired"))
        self.report_progress()
        return verdict

    async def close(self, timeout_seconds: float = CLOSE_TIMEOUT_SECONDS) -> None:
        """Release every claim. If the ledger does not answer in time, the lease expires by itself."""
        is_open = self.session_id and not self.has_ended
        self.was_closed |= not self.has_ended
        self._mark_ended(self._end_cause)
        for task in self._tasks:
            task.cancel()
        if self._process:
            self._process.close()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        if is_open:
            with contextlib.suppress(BodegaError):
                await self._router.call_leader(CloseSession(self.session_id), timeout_seconds)

    async def _renew_lease(self) -> None:
        def prepare_renewal() -> bool:
            if self._is_waiting():
                self.report_progress()
            return True

        self._mark_ended(
            await renew_lease(
                self._router,
                self._lease,
                EVENT_LOOP_RENEWAL_FRACTION,
                prepare_renewal,
                self._on_change,
                self._observe_lease,
                self._describe_backlog,
                needs_replies=True,
            )
        )

    def _observe_lease(self, lease: Lease) -> None:
        self.history.observe_mark(lease.mark)
        self._observe_directive(lease.directive)
        # Features are only added, and replies may arrive out of order.
        self.required_features = max(self.required_features, lease.required_features, key=len)

    def _mark_ended(self, cause: BodegaError) -> None:
        if not self.has_ended:
            self._end_cause = cause
            self._ended.set()
            self._on_change()
