"""Turns a member's texts into record keys: blinding, evaluation, unblinding and the key check."""

import asyncio
import itertools
import secrets
from collections.abc import Sequence
from typing import Self

import msgspec

from bodega.protocol.config import Credentials
from bodega.protocol.errors import InputError, TagKeyMismatchError
from bodega.protocol.key_messages import ELEMENT_BYTES
from bodega.protocol.manifest import TagScheme
from bodega.runtime.tasks import unwrap_exception_group
from bodega.tagging.key_client import KeyClient
from bodega.tagging.keys import (
    check_tag_key,
    compute_digests,
    compute_local_record_keys,
    derive_tags,
)
from bodega.tagging.normalization import check_unicode_version, encode_test_record
from bodega.tagging.oprf import LANE_COUNT, RECORD_KEY_BYTES
from bodega.tagging.worker import BlindJob, FinalizeJob
from bodega.tagging.worker_pool import WorkerPool
from bodega.transport.router import Router


class TaggerSettings(msgspec.Struct, frozen=True):
    min_batch_records: int = 248
    max_batch_records: int = 1016  # With the test records, 1,024 elements and about 0.2 s of client CPU.
    # No subprocess starts until this many records have been requested in total.
    max_inline_records: int = 4096
    # At most one worker per this many requested records, so that each repays its start-up time.
    min_records_per_worker: int = 1024
    batches_per_worker: int = 3  # In flight, to cover the round trip and the key service's queue.


class Tagger:
    """An async context manager. `worker_count` bounds the subprocesses; with 0 it uses a thread."""

    def __init__(
        self,
        credentials: Credentials,
        router: Router,
        worker_count: int,
        settings: TaggerSettings | None = None,
    ) -> None:
        if worker_count < 0:
            raise InputError(f"{worker_count=} is negative")
        self._manifest = credentials.manifest.tags
        self._shared_key = credentials.shared_tag_key
        check_unicode_version(self._manifest)
        if self._manifest.scheme == TagScheme.SHARED_KEY:
            check_tag_key(self._manifest, self._shared_key)
        self._worker_count = worker_count
        self._settings = settings or TaggerSettings()
        self._key_client = KeyClient(router)
        self._pool = WorkerPool(self._manifest.scheme)
        self._batch_slots = asyncio.Semaphore(self._settings.batches_per_worker * max(1, worker_count))
        self._requested_record_count = 0
        self._test_tag: bytes | None = None

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await asyncio.gather(self._key_client.close(), self._pool.close())

    @property
    def wait_reason(self) -> str | None:
        """Why tagging is blocked on the key service, or None if it is not."""
        return self._key_client.wait_reason

    async def compute_record_keys(self, texts: Sequence[bytes]) -> bytes:
        """Return 16 bytes per normalized UTF-8 text, checked against the manifest.

        Waits out an unreachable key service. Raises TagKeyMismatchError or QuotaExceededError if that
        is the answer of every key service process. Calls may run concurrently.
        """
        if self._manifest.scheme == TagScheme.SHARED_KEY:  # Cheaper than sending the texts to a worker.
            return await asyncio.to_thread(
                compute_local_record_keys, TagScheme.SHARED_KEY, self._shared_key, texts
            )
        batch_size = self._plan_batches(len(texts))
        batches = []
        with unwrap_exception_group():
            async with asyncio.TaskGroup() as tasks:
                for start in range(0, len(texts), batch_size):
                    await self._batch_slots.acquire()
                    batches.append(tasks.create_task(self._tag_batch(texts[start : start + batch_size])))
                    batches[-1].add_done_callback(lambda _: self._batch_slots.release())
        return b"".join(batch.result() for batch in batches)

    async def compute_test_tag(self) -> bytes:
        """Normalize and tag the test record like any other record. The ledger checks the result."""
        if self._test_tag is None:
            record_key = await self.compute_record_keys([encode_test_record(self._manifest.normalization)])
            self._test_tag = derive_tags(record_key, self._manifest.run_salt).tobytes()
        return self._test_tag

    def _plan_batches(self, record_count: int) -> int:
        """Set the number of workers, and return a batch size that gives each of them a batch."""
        settings = self._settings
        self._requested_record_count += record_count
        if self._requested_record_count > settings.max_inline_records:
            useful_worker_count = self._requested_record_count // settings.min_records_per_worker
            self._pool.raise_worker_limit(min(self._worker_count, useful_worker_count))
        records_per_worker = -(-record_count // max(1, self._pool.worker_limit))
        return min(max(records_per_worker, settings.min_batch_records), settings.max_batch_records)

    async def _tag_batch(self, texts: Sequence[bytes]) -> bytes:
        while True:
            test_indexes = _choose_test_indexes(len(texts))
            mixed_texts = list(texts)
            for index in test_indexes:
                mixed_texts.insert(index, encode_test_record(self._manifest.normalization))
            digests = await asyncio.to_thread(compute_digests, mixed_texts)
            elements, unblinding_scalars = await self._pool.run_job(BlindJob(digests))
            process_name, evaluated_elements = await self._key_client.evaluate_elements(elements)
            if len(evaluated_elements) == ELEMENT_BYTES * len(mixed_texts):
                result = await self._pool.run_job(
                    FinalizeJob(digests, unblinding_scalars, evaluated_elements)
                )
                if result and self._has_correct_test_keys(result[0], test_indexes):
                    return _remove_record_keys(result[0], test_indexes)
            message = f"the answer of {process_name} does not match the tag key in the run manifest"
            self._key_client.exclude_process(process_name, TagKeyMismatchError(message))

    def _has_correct_test_keys(self, record_keys: bytes, test_indexes: list[int]) -> bool:
        test_tags = derive_tags(record_keys, self._manifest.run_salt)[test_indexes]
        return test_tags.tobytes() == self._manifest.test_tag * len(test_indexes)


def _choose_test_indexes(record_count: int) -> list[int]:
    """Return ascending secret indexes of the test records in a batch, one in each multi-buffer lane."""
    test_count = min(LANE_COUNT, record_count)
    element_count = record_count + test_count
    return sorted(secrets.choice(range(lane, element_count, test_count)) for lane in range(test_count))


def _remove_record_keys(record_keys: bytes, indexes: list[int]) -> bytes:
    bounds = itertools.pairwise([-1, *indexes, len(record_keys) // RECORD_KEY_BYTES])
    return b"".join(
        record_keys[(previous + 1) * RECORD_KEY_BYTES : index * RECORD_KEY_BYTES]
        for previous, index in bounds
    )
