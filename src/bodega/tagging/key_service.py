"""The key service: multiplies members' blinded elements by the tag key, fairly and within quotas.

Processes share nothing but the key. Each uses one core, so a key node runs one process per core.
"""

import asyncio
import collections
import dataclasses
import logging
from typing import Annotated, TypeAlias

import msgspec

from bodega.protocol.errors import InputError, QuotaExceededError, RequestRefusedError
from bodega.protocol.identity import Peer
from bodega.protocol.key_messages import ELEMENT_BYTES, EvaluateElements
from bodega.protocol.manifest import TagScheme
from bodega.protocol.topology import ProcessRole
from bodega.runtime.waiting import ChangeSignal
from bodega.tagging.keys import check_tag_key
from bodega.tagging.oprf import load_suite
from bodega.tagging.quota import EvaluationQuota
from bodega.transport.server import Handlers
from bodega.transport.service import ServiceContext

logger = logging.getLogger(__name__)

QUOTA_FILE_NAME = "evaluation-quota"
_QUEUE_RETRY_SECONDS = 0.1
_DISK_RETRY_SECONDS = 1.0

_Positive: TypeAlias = Annotated[int, msgspec.Meta(gt=0)]


class KeyServiceSettings(msgspec.Struct, frozen=True):
    """Section `key_service` of a key node's settings."""

    # Per key node, in equal shares among its processes: with N key nodes, a member gets at most N times
    # this. One node alone lets a member tag 50 million records twice, test records and retries included.
    max_evaluations_per_member: _Positive = 120_000_000
    quota_reservation_size: Annotated[int, msgspec.Meta(ge=0)] = 65_536  # Evaluations per fsync, per member.
    slice_elements: _Positive = 128  # One member's turn: about 7 ms with ristretto255.
    # Above this many queued elements, only a member that has none queued is admitted.
    busy_queue_elements: _Positive = 32_768
    max_queue_elements: _Positive = 262_144  # About 15 s with ristretto255.


@dataclasses.dataclass
class _Evaluation:
    elements: bytes
    result: asyncio.Future[bytes]
    products: bytearray = dataclasses.field(default_factory=bytearray)


class KeyService:
    """Raises TagKeyMismatchError at construction if the node's key is not the manifest's."""

    def __init__(self, context: ServiceContext) -> None:
        tag_manifest = context.config.manifest.tags
        if tag_manifest.scheme == TagScheme.SHARED_KEY:
            raise InputError(f"{context.process_name}: tag scheme {tag_manifest.scheme} has no key service")
        if not context.config.tag_key:
            raise InputError(f"node {context.config.name} has no tag key; run `bodega key install` on it")
        check_tag_key(tag_manifest, context.config.tag_key)
        self._context = context
        self._suite = load_suite(tag_manifest.scheme)
        self._settings = context.config.get_settings("key_service", KeyServiceSettings)
        self._quota = EvaluationQuota(
            context.runtime.disk,
            context.data_directory / QUOTA_FILE_NAME,
            min(self._settings.quota_reservation_size, self._compute_quota_share() // 100),
        )
        # Member number -> its requests. The dictionary's order is the round-robin order.
        self._queues: dict[int, collections.deque[_Evaluation]] = {}
        self._queue_changed = ChangeSignal()
        self._admitted_request_counts: collections.Counter[int] = collections.Counter()
        self._admitted_element_count = 0
        self._counters = dict.fromkeys(
            ["evaluations_total", "queue_refusals_total", "quota_refusals_total", "invalid_requests_total"], 0
        )

    def get_handlers(self) -> Handlers:
        return {EvaluateElements: self._handle_evaluation}

    def get_metrics(self) -> dict[str, float]:
        return {
            **self._counters,
            "queued_elements": self._admitted_element_count,
            "queued_members": len(self._queues),
        }

    async def run(self) -> None:
        while True:
            await self._queue_changed.wait_until(lambda: self._queues)
            member_number = next(iter(self._queues))
            queue = self._queues.pop(member_number)
            self._evaluate_slice(queue[0])
            if queue[0].result.done():
                queue.popleft()
            if queue:
                self._queues[member_number] = queue
            await asyncio.sleep(0)

    def _evaluate_slice(self, evaluation: _Evaluation) -> None:
        if evaluation.result.cancelled():
            return
        start = len(evaluation.products)
        elements = evaluation.elements[start : start + self._settings.slice_elements * ELEMENT_BYTES]
        try:
            evaluation.products += self._suite.evaluate_elements(self._context.config.tag_key, elements)
        except InputError as error:
            self._counters["invalid_requests_total"] += 1
            evaluation.result.set_exception(error)
            return
        self._counters["evaluations_total"] += len(elements) // ELEMENT_BYTES
        if len(evaluation.products) == len(evaluation.elements):
            evaluation.result.set_result(bytes(evaluation.products))

    async def _handle_evaluation(self, member: Peer, request: EvaluateElements) -> bytes:
        element_count, excess_bytes = divmod(len(request.elements), ELEMENT_BYTES)
        if excess_bytes:
            self._counters["invalid_requests_total"] += 1
            raise InputError(f"elements has {len(request.elements)} bytes, not a multiple of {ELEMENT_BYTES}")
        if not element_count:
            return b""
        self._check_queue_capacity(member, element_count)
        self._admitted_request_counts[member.member_number] += 1
        self._admitted_element_count += element_count
        try:
            await self._charge_member(member, element_count)
            evaluation = _Evaluation(request.elements, asyncio.get_running_loop().create_future())
            self._queues.setdefault(member.member_number, collections.deque()).append(evaluation)
            self._queue_changed.notify_waiters()
            return await evaluation.result
        finally:
            self._admitted_request_counts[member.member_number] -= 1
            self._admitted_element_count -= element_count

    def _check_queue_capacity(self, member: Peer, element_count: int) -> None:
        is_queued = self._admitted_request_counts[member.member_number] > 0
        limit = self._settings.busy_queue_elements if is_queued else self._settings.max_queue_elements
        if self._admitted_element_count and self._admitted_element_count + element_count > limit:
            self._counters["queue_refusals_total"] += 1
            # The longer the queue, the later a retry can succeed.
            backlog_ratio = max(1.0, self._admitted_element_count / self._settings.busy_queue_elements)
            raise RequestRefusedError(
                f"{self._context.process_name} has {self._admitted_element_count} elements queued",
                retry_after_seconds=_QUEUE_RETRY_SECONDS * backlog_ratio**2,
            )

    async def _charge_member(self, member: Peer, element_count: int) -> None:
        try:
            await self._quota.charge_member(member, element_count, self._compute_quota_share())
        except QuotaExceededError:
            self._counters["quota_refusals_total"] += 1
            raise
        except OSError as error:
            message = f"{self._context.process_name} cannot write its quota file: {error}"
            logger.error("%s", message)
            raise RequestRefusedError(message, retry_after_seconds=_DISK_RETRY_SECONDS) from error

    def _compute_quota_share(self) -> int:
        """Divide by the node's own configuration, which the registry's operator cannot change."""
        config = self._context.config
        process_count = sum(
            process.node == config.name and process.role == ProcessRole.KEY_SERVICE
            for process in config.topology.processes.values()
        )
        return self._settings.max_evaluations_per_member // max(1, process_count)
