"""Tells the leader which store receipts still stand for a copy.

Stores repair only the blobs that the ledger names, so a receipt can outlive its copy. A receipt therefore
names its store's incarnation, which changes whenever the store may have lost a copy. The store reports the
change in the request that tells it what to repair. An update is thus either in that answer, or its receipt
no longer counts. None of this is replicated: a new leader asks the stores (journal/update-store.md).
"""

import asyncio
import collections
import functools
import random
from typing import TypeAlias

from bodega.protocol.stores.store_messages import BlobKey, CheckBlob
from bodega.protocol.topology import Topology
from bodega.transport.router import CALL_TIMEOUT_SECONDS, Router

# After this the uploader must try again. A later answer still counts for later receipts.
_CHECK_WAIT_SECONDS = 0.5

Copies: TypeAlias = dict[str, bytes]  # A store, and the incarnation in which it held a blob.


class StoreIncarnations:
    def __init__(self, router: Router, generator: random.Random) -> None:
        self._generator = generator
        self._router = router
        # Only from answers to this leader's requests or challenges. Any other report may have been delayed.
        self._current: dict[str, bytes] = {}
        self._reported: dict[str, bytes] = {}
        self._challenges: dict[str, bytes] = {}  # Random, and new after each change of `_reported`.
        self._change_counts: collections.Counter[str] = collections.Counter()

    def record_report(self, store: str, incarnation: bytes, challenge: bytes) -> bytes:
        """Return the store's next challenge. Its echo confirms a store that the leader cannot call."""
        if self._reported.get(store) != incarnation:
            self._reported[store] = incarnation
            self._change_counts[store] += 1
            self._current.pop(store, None)
            self._challenges[store] = self._generator.randbytes(8)
        elif challenge == self._challenges[store]:
            self._current[store] = incarnation
        return self._challenges[store]

    def has_quorum(self, topology: Topology, copies: Copies) -> bool:
        """The answer holds until the next suspension."""
        return topology.is_blob_quorum(
            store for store, incarnation in copies.items() if incarnation == self._current.get(store)
        )

    async def find_copies(self, key: BlobKey, copies: Copies) -> Copies:
        """Ask the stores of `copies` whose incarnation is not known to be current. Return the copies now."""
        change_counts = [self._change_counts[store] for store in copies]
        copies = await self._check_copies(key, copies)
        # A report voids the answer in flight, and each store's first report to a new leader is a change.
        if change_counts != [self._change_counts[store] for store in copies]:
            copies = await self._check_copies(key, copies)
        return copies

    async def _check_copies(self, key: BlobKey, copies: Copies) -> Copies:
        calls = {
            store: self._start_check(store, key)
            for store, incarnation in copies.items()
            if incarnation != self._current.get(store)
        }
        if calls:
            await asyncio.wait(calls.values(), timeout=_CHECK_WAIT_SECONDS)
        copies = dict(copies)
        for store, call in calls.items():
            if call.done() and call.exception() is None and call.result()[0]:
                copies[store] = call.result()[1]
        return copies

    def _start_check(self, store: str, key: BlobKey) -> asyncio.Future[tuple[bool, bytes]]:
        call = self._router.start_call(store, CheckBlob(key), CALL_TIMEOUT_SECONDS)
        call.add_done_callback(functools.partial(self._record_answer, store, self._change_counts[store]))
        return call

    def _record_answer(self, store: str, change_count: int, call: asyncio.Future[tuple[bool, bytes]]) -> None:
        if not call.cancelled() and call.exception() is None and change_count == self._change_counts[store]:
            self._current[store] = call.result()[1]
