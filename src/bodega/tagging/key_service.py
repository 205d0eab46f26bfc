"""The key service: multiplies members' blinded elements by the tag key, fairly and within quotas.

Processes share nothing but the key. The kernel runs without the GIL, so one process, with one address and
one quota, uses every core of its node. The transport's credits queue the requests, fairly among members.
"""

import asyncio
import logging
import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Annotated, Literal, TypeAlias

import msgspec

from bodega.protocol.access.key_messages import ELEMENT_BYTES, EvaluateElements, GetRemainingQuota
from bodega.protocol.errors import InputError, InvariantError, QuotaExceededError, RequestRefusedError
from bodega.protocol.identity import Peer
from bodega.protocol.run.manifest import TagScheme
from bodega.runtime.paths import path_exists
from bodega.runtime.tasks import unwrap_exception_group
from bodega.tagging import libsodium
from bodega.tagging.approvals import ApprovalCheck
from bodega.tagging.keys import check_tag_key
from bodega.tagging.oprf import load_suite
from bodega.tagging.quota import (
    IMPORT_MARKER_FILE_NAME,
    QUOTA_FILE_NAME,
    EvaluationQuota,
    check_usage_file,
    get_usage_marker_path,
    list_key_processes,
)
from bodega.transport.server import Handlers
from bodega.transport.service import ServiceContext

logger = logging.getLogger(__name__)

_RESERVATION_RELEASE_SECONDS = 30.0
# Per thread: a full batch that is evaluated and one that is ready, and credits for 0.8 s of work with IFMA.
_RUNNING_BYTES_PER_THREAD = 576 * 2**10
_CREDIT_BYTES_PER_THREAD = 8 * 2**20
_DISK_RETRY_SECONDS = 1.0

_Positive: TypeAlias = Annotated[int, msgspec.Meta(gt=0)]


class KeyServiceSettings(msgspec.Struct, frozen=True):
    """Section `key_service` of a key node's settings."""

    # Per key node, in equal shares among its processes: with N key nodes, a member gets at most N times
    # this. One node alone lets a member tag 50 million records twice, test records and retries included.
    max_evaluations_per_member: _Positive = 120_000_000
    # Lets `bodega settings` raise that quota without a restart. It is off because the quota bounds the
    # registry operator's guesses; turn it on if one operator runs both (journal/run-settings.md).
    ledger_may_raise_quota: bool = False
    # Of all members, per key node. It bounds what the registry's operator gains by admitting more members.
    max_total_evaluations: _Positive | None = None
    # Evaluate only for the members in approvals.toml. `bodega key install` sets it for a separate operator;
    # with one operator it would protect nothing (journal/key-approvals.md).
    requires_approval: bool = False
    # "libsodium" evaluates with an audited library instead of Bodega's kernel. It is off because it takes
    # 2 to 17 times the CPU; turn it on if policy requires it. See journal/oprf-kernel.md.
    library: Literal["bodega", "libsodium"] = "bodega"


class KeyService:
    """Raises TagKeyMismatchError at construction if the node's key is not the manifest's."""

    def __init__(self, context: ServiceContext) -> None:
        tag_manifest = context.config.manifest.tags
        if tag_manifest.scheme == TagScheme.SHARED_KEY:
            raise InputError(f"{context.process_name}: tag scheme {tag_manifest.scheme} has no key service")
        if not context.config.tag_key:
            raise InputError(f"node {context.config.name} has no tag key; run `bodega key install` on it")
        check_tag_key(tag_manifest, context.config.tag_key)
        if path_exists(marker_path := context.node_directory / IMPORT_MARKER_FILE_NAME):
            raise InputError(
                f"node {context.config.name} lacks the quota counts and limits of its predecessor; run "
                f"`bodega key import-usage OLD_NODE_DIR {context.node_directory}`, or delete {marker_path} "
                "to count from zero, and set the limits in its node.toml again"
            )
        quota_path = context.data_directory / QUOTA_FILE_NAME
        check_usage_file(context.node_directory, context.process_name, quota_path)
        self._context = context
        self._has_usage_marker = False
        if path_exists(quota_path):  # From an import, or from a release without the marker.
            self._write_usage_marker()
        self._settings = context.config.get_settings("key_service", KeyServiceSettings)
        self._approvals = None
        if self._settings.requires_approval:
            self._approvals = ApprovalCheck(context.node_directory, context.config.tag_key)
        suite = load_suite(tag_manifest.scheme)
        self._evaluators: dict[bool, Callable[[bytes, bytes], bytes]] = (  # By `has_coordinates`.
            {False: libsodium.load_evaluator(tag_manifest.scheme)}
            if self._settings.library == "libsodium"
            else {False: suite.evaluate_elements, True: suite.evaluate_coordinates}
        )
        self._process_count = process_count = len(list_key_processes(context.config))
        thread_count = max(1, len(os.sched_getaffinity(0)) // process_count)
        total_limit = self._settings.max_total_evaluations
        self._quota = EvaluationQuota(
            context.runtime.disk,
            quota_path,
            self._compute_member_limit()[0],
            None if total_limit is None else total_limit // process_count,
        )
        self._executor = ThreadPoolExecutor(thread_count, "bodega-evaluation")
        credits = context.credits
        credits.buffer.capacity = max(credits.buffer.capacity, thread_count * _CREDIT_BYTES_PER_THREAD)
        credits.bulk_queue.capacity = thread_count * _RUNNING_BYTES_PER_THREAD
        credits.small_queue = credits.bulk_queue  # Requests of all sizes compete for the same threads.
        self._faults: asyncio.Queue[InvariantError] = asyncio.Queue()
        self._counters = dict.fromkeys(
            ["evaluations_total", "quota_refusals_total", "invalid_requests_total"], 0
        )

    def get_handlers(self) -> Handlers:
        return {EvaluateElements: self._handle_evaluation, GetRemainingQuota: self._get_remaining_quota}

    def get_metrics(self) -> dict[str, float]:
        return {
            **self._counters,
            "quota_members": self._quota.member_count,
            "quota_used_evaluations": self._quota.total_count,
        }

    async def run(self) -> None:
        """An arithmetic fault raises InvariantError, which ends the process. Its result is not sent."""
        with self._executor, unwrap_exception_group():
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._release_reservations())
                tasks.create_task(self._follow_member_limit())
                if self._approvals:
                    tasks.create_task(self._approvals.run())
                raise await self._faults.get()

    def _compute_member_limit(self) -> tuple[int, bool]:
        """Also return whether the ledger's setting, not this node's, determines it."""
        own_limit = self._settings.max_evaluations_per_member
        limit = self._context.get_limit("max_evaluations_per_member")
        if limit and (self._settings.ledger_may_raise_quota or limit <= own_limit):
            return limit // self._process_count, True
        return own_limit // self._process_count, False

    async def _follow_member_limit(self) -> None:
        while True:
            self._quota.set_member_limit(*(limit := self._compute_member_limit()))
            await self._context.control.changed.wait_until(lambda: self._compute_member_limit() != limit)

    async def _release_reservations(self) -> None:
        """Keep the quota file exact for members that are not tagging, and for all after a clean stop."""
        try:
            while True:
                await asyncio.sleep(_RESERVATION_RELEASE_SECONDS)
                await self._quota.release_reservations(keep_active=True)
        finally:
            await self._quota.release_reservations(keep_active=False)

    async def _get_remaining_quota(self, member: Peer, request: GetRemainingQuota) -> int:
        if self._approvals:
            await self._approvals.check_member(member)
        return self._quota.get_remaining_count(member)

    async def _handle_evaluation(self, member: Peer, request: EvaluateElements) -> bytes:
        if self._approvals:
            await self._approvals.check_member(member)
        element_count, excess_bytes = divmod(len(request.elements), ELEMENT_BYTES)
        if excess_bytes:
            self._counters["invalid_requests_total"] += 1
            raise InputError(f"elements has {len(request.elements)} bytes, not a multiple of {ELEMENT_BYTES}")
        evaluate_batch = self._evaluators.get(request.has_coordinates)
        if not element_count or evaluate_batch is None:
            return b""
        await self._charge_member(member, element_count)
        try:
            products = await asyncio.get_running_loop().run_in_executor(
                self._executor, evaluate_batch, self._context.config.tag_key, request.elements
            )
        except InputError:
            self._counters["invalid_requests_total"] += 1
            raise
        except InvariantError as error:
            self._faults.put_nowait(error)
            raise RequestRefusedError(f"{self._context.process_name} stops: {error}") from error
        self._counters["evaluations_total"] += element_count
        return products

    async def _charge_member(self, member: Peer, element_count: int) -> None:
        try:
            await self._quota.charge_member(member, element_count)
        except QuotaExceededError:
            self._counters["quota_refusals_total"] += 1
            raise
        except OSError as error:
            message = f"{self._context.process_name} cannot write its quota file: {error}"
            logger.error("%s", message)
            raise RequestRefusedError(message, retry_after_seconds=_DISK_RETRY_SECONDS) from error
        self._write_usage_marker()

    def _write_usage_marker(self) -> None:
        if not self._has_usage_marker:
            self._has_usage_marker = True
            path = get_usage_marker_path(self._context.node_directory, self._context.process_name)
            try:
                self._context.runtime.disk.replace_file(path, b"")
            except OSError as error:
                logger.warning(
                    "cannot write %s, so a loss of the quota counts is not detected: %s", path, error
                )
