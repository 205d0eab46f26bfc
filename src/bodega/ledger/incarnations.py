"""Tells the leader which store receipts still stand for a copy.

Stores repair only the blobs that the ledger names, so a receipt can outlive its copy. A receipt therefore
names its store's incarnation, which changes whenever the store may have lost a copy. The store reports the
change in the request that tells it what to repair. An update is thus either in that answer, or its receipt
no longer counts. None of this is replicated: a new leader asks the stores (journal/update-store.md).
"""

import asyncio
import collections
import functools

from bodega.protocol.errors import RequestRefusedError
from bodega.protocol.ledger_messages import ReceiptSummary
from bodega.protocol.store_messages import BlobKey, CheckBlob
from bodega.transport.router import Router

_CHECK_TIMEOUT_SECONDS = 1.0
_RETRY_SECONDS = 0.1


class StoreIncarnations:
    def __init__(self, router: Router) -> None:
        self._router = router
        # Only from answers to this leader's requests. A report may have been delayed past a later one.
        self._current: dict[str, bytes] = {}
        self._reported: dict[str, bytes] = {}
        self._change_counts: collections.Counter[str] = collections.Counter()

    def record_report(self, store: str, incarnation: bytes) -> None:
        if self._reported.get(store) != incarnation:
            self._reported[store] = incarnation
            self._change_counts[store] += 1
            self._current.pop(store, None)

    def has_majority(self, copies: ReceiptSummary) -> bool:
        """The answer holds until the next suspension."""
        count = 0
        for store, incarnation in copies.incarnations.items():
            count += incarnation == self._current.get(store)
        return count >= copies.majority_count

    async def find_copies(self, key: BlobKey, stores: list[str]) -> ReceiptSummary | None:
        """Ask `stores`. Without a majority, return None if one lacks the blob, and otherwise raise."""
        copies = ReceiptSummary(len(stores) // 2 + 1, {})
        calls = {store: self._start_check(store, key) for store in stores}
        absent_count = 0
        while not self.has_majority(copies):
            if not calls:
                if absent_count:
                    return None
                message = f"no majority of {stores} has confirmed its copy of {key[0]}"
                raise RequestRefusedError(message, retry_after_seconds=_RETRY_SECONDS)
            await asyncio.wait(calls.values(), return_when=asyncio.FIRST_COMPLETED)
            for store in [store for store, call in calls.items() if call.done()]:
                if (call := calls.pop(store)).exception() is None:
                    is_held, incarnation = call.result()
                    if is_held:
                        copies.incarnations[store] = incarnation
                    else:
                        absent_count += 1
        return copies

    def _start_check(self, store: str, key: BlobKey) -> asyncio.Future[tuple[bool, bytes]]:
        call = self._router.start_call(store, CheckBlob(key), _CHECK_TIMEOUT_SECONDS)
        call.add_done_callback(functools.partial(self._record_answer, store, self._change_counts[store]))
        return call

    def _record_answer(self, store: str, change_count: int, call: asyncio.Future[tuple[bool, bytes]]) -> None:
        if not call.cancelled() and call.exception() is None and change_count == self._change_counts[store]:
            self._current[store] = call.result()[1]
