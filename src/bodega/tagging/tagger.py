"""Turns a member's texts into record keys: blinding, evaluation, unblinding and the checks.

No record key is returned before its batch has passed the suite's check of every element. So nothing that a
faulty key service has answered reaches the cache or the registry.
"""

import asyncio
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Self

import numpy as np

from bodega.protocol.access.key_messages import EvaluateElements
from bodega.protocol.config import Credentials
from bodega.protocol.errors import InputError, TagKeyMismatchError
from bodega.protocol.records.tags import decode_tags
from bodega.protocol.run.manifest import TagScheme
from bodega.runtime.executors import run_in_thread
from bodega.runtime.tasks import unwrap_exception_group
from bodega.runtime.waiting import ChangeSignal
from bodega.tagging.key_client import MAX_BATCH_SIZE, KeyClient
from bodega.tagging.keys import check_tag_key, compute_digests, compute_local_record_keys, derive_tags
from bodega.tagging.normalization import check_unicode_version, encode_test_record
from bodega.tagging.oprf import RECORD_KEY_BYTES, BlindedBatch, load_suite
from bodega.tagging.recent_keys import RecentKeys
from bodega.transport.router import Router

_DIGEST_BYTES = 32
_MAX_EXTRA_ELEMENTS = 17  # The test record, and ristretto255's check elements.


class Tagger:
    """An async context manager. It computes in `worker_count` threads, at least one, without the GIL."""

    def __init__(self, credentials: Credentials, router: Router, worker_count: int) -> None:
        if worker_count < 0:
            raise InputError(f"{worker_count=} is negative")
        self._manifest = credentials.manifest.tags
        self._shared_key = credentials.shared_tag_key
        check_unicode_version(self._manifest)
        if self._manifest.scheme == TagScheme.SHARED_KEY:
            check_tag_key(self._manifest, self._shared_key)
        self._key_client = KeyClient(router)
        self._executor = ThreadPoolExecutor(max(1, worker_count), "bodega-tagging")
        self._recent_keys = RecentKeys()
        self._worker_count = worker_count
        self._running_batch_count = 0
        self._batch_ended = ChangeSignal()
        self._start_lock = asyncio.Lock()  # Calls start their batches in turn, so that they end in order.
        self._has_started = False
        self._sends_coordinates = True  # Until a service that evaluates with libsodium declines them.
        self._test_tag: bytes | None = None

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        self._executor.shutdown(wait=False, cancel_futures=True)

    @property
    def wait_reason(self) -> str | None:
        """Why tagging is blocked on the key service, or None if it is not."""
        return self._key_client.wait_reason

    async def compute_record_keys(self, texts: Sequence[bytes]) -> bytes:
        """Return 16 bytes per normalized text."""
        return await self._evaluate_hashes(await run_in_thread(self.hash_texts, texts))

    def hash_texts(self, texts: Sequence[bytes]) -> bytes:
        """Return a collision-resistant hash of each normalized text: all that tagging needs. Blocks."""
        if self._manifest.scheme == TagScheme.SHARED_KEY:
            return compute_local_record_keys(TagScheme.SHARED_KEY, self._shared_key, texts)
        return compute_digests(texts)

    async def compute_keys_from_hashes(self, hashes: bytes) -> bytes:
        """Return 16 bytes per hash from `hash_texts`, checked against the manifest.

        Waits out an unreachable key service. Raises TagKeyMismatchError or QuotaExceededError if that
        is the answer of every key service process. Calls may run concurrently.
        """
        if self._manifest.scheme == TagScheme.SHARED_KEY:
            return hashes
        digests = np.frombuffer(hashes, np.uint64).reshape(-1, _DIGEST_BYTES // 8)
        record_keys, missing_indexes = self._recent_keys.look_up_keys(digests)
        missing_digests = digests.take(missing_indexes, axis=0)
        new_keys = decode_tags(await self._evaluate_hashes(missing_digests.tobytes()))
        self._recent_keys.insert_keys(missing_digests, new_keys)
        record_keys[missing_indexes] = new_keys
        return record_keys.tobytes()

    async def _evaluate_hashes(self, hashes: bytes) -> bytes:
        if self._manifest.scheme == TagScheme.SHARED_KEY:
            return hashes
        elements_per_record = 2 if self._manifest.scheme == TagScheme.X25519 else 1
        batches, start = [], 0
        is_urgent, self._has_started = not self._has_started, True  # Training waits for the first call.
        with unwrap_exception_group():
            async with asyncio.TaskGroup() as tasks, self._start_lock:
                while start < len(hashes):
                    await self._batch_ended.wait_until(self._can_start_batch)
                    self._running_batch_count += 1
                    record_count = self._key_client.batch_size // elements_per_record - _MAX_EXTRA_ELEMENTS
                    end = start + record_count * _DIGEST_BYTES
                    batches.append(tasks.create_task(self._tag_batch(hashes[start:end], is_urgent)))
                    batches[-1].add_done_callback(self._end_batch)
                    start = end
        return b"".join(batch.result() for batch in batches)

    async def compute_test_tag(self) -> bytes:
        """Normalize and tag the test record like any other record. The ledger checks the result."""
        if self._test_tag is None:
            record_key = await self.compute_record_keys([encode_test_record(self._manifest.normalization)])
            self._test_tag = derive_tags(record_key, self._manifest.run_salt).tobytes()
        return self._test_tag

    def _can_start_batch(self) -> bool:
        """Two batches overlap a round trip with the computation. A fast link gets more, for every thread."""
        extra_count = max(self._worker_count, 4) * self._key_client.batch_size // MAX_BATCH_SIZE
        return self._running_batch_count < 2 + extra_count

    def _end_batch(self, task: asyncio.Task[bytes]) -> None:
        self._running_batch_count -= 1
        self._batch_ended.notify_waiters()

    async def _tag_batch(self, digests: bytes, is_urgent: bool) -> bytes:
        loop = asyncio.get_running_loop()
        while True:
            as_coordinates = self._sends_coordinates
            batch = await loop.run_in_executor(self._executor, self._blind_digests, digests, as_coordinates)
            request = EvaluateElements(batch.elements, as_coordinates)
            process_name, answer = await self._key_client.evaluate_elements(request, is_urgent)
            if as_coordinates and not answer:
                self._sends_coordinates = False
                continue
            try:
                return await loop.run_in_executor(self._executor, self._finalize_answer, batch, answer)
            except InputError as error:
                message = (
                    f"the answer of {process_name} does not match the tag key in the run manifest: {error}"
                )
                self._key_client.exclude_process(process_name, TagKeyMismatchError(message))

    def _blind_digests(self, digests: bytes, as_coordinates: bool) -> BlindedBatch:
        """The test record follows the texts. It checks this client's normalization and hashing too."""
        digests += compute_digests([encode_test_record(self._manifest.normalization)])
        suite = load_suite(self._manifest.scheme)
        return suite.blind_digests(self._manifest.public_key, digests, as_coordinates)

    def _finalize_answer(self, batch: BlindedBatch, answer: bytes) -> bytes:
        record_keys = batch.finalize_answer(answer)
        test_tag = derive_tags(record_keys[-RECORD_KEY_BYTES:], self._manifest.run_salt)
        if test_tag.tobytes() != self._manifest.test_tag:
            raise InputError("the tag of the test record is not test_tag")
        return record_keys[:-RECORD_KEY_BYTES]
