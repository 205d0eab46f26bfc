"""Reads the shards' lists of freed tags once for all of a gateway's members."""

import asyncio

import numpy as np
import numpy.typing as npt

from bodega.gateway.leaders import LeaderTable
from bodega.protocol.errors import BodegaError
from bodega.protocol.identity import get_registrant_value
from bodega.protocol.shard_messages import FreedTagPage, FreedTags, ListFreedTags
from bodega.protocol.topology import format_shard_group
from bodega.transport.router import Router

# A page with shared tags is read again soon, because they leave it once they are taken over. A page without
# any stays so, and is kept until every member has had its turn.
_SHARED_PAGE_CACHE_SECONDS = 0.25
_UNSHARED_PAGE_CACHE_SECONDS = 20.0
_PAGE_TIMEOUT_SECONDS = 1.0
_MAX_REPLY_FINGERPRINT_BYTES = 2**18  # 2 s on a link of 1 Mbit/s, during which no claim is answered.
_MAX_PAGES_PER_READ = 32
_MAX_CACHED_BYTES = 64 * 2**20  # Further pages serve only the polls that are waiting for them.
_PAGE_OVERHEAD_BYTES = 4096


class FreedPages:
    def __init__(self, router: Router, leaders: LeaderTable, shard_count: int) -> None:
        self._router = router
        self._leaders = leaders
        self.stop_positions = np.zeros(shard_count, np.uint64)
        self._pages: dict[tuple[int, int], asyncio.Future[FreedTagPage | None]] = {}
        self._cached_byte_count = 0

    def list_unread_shards(self, positions: npt.NDArray[np.uint64]) -> list[int]:
        shards: list[int] = (positions < self.stop_positions).nonzero()[0].tolist()
        return shards

    async def read_pages(self, member_number: int, positions: npt.NDArray[np.uint64]) -> dict[int, FreedTags]:
        """Return the member's next page from some of the unread shards that have a leader."""
        shards = self.list_unread_shards(positions)
        shards = [shard for shard in shards if self._leaders.get_leader(format_shard_group(shard))]
        self._router.runtime.random.shuffle(shards)  # Members of one stage then race less.
        fetches = {s: self._fetch_page(s, int(positions[s])) for s in shards[:_MAX_PAGES_PER_READ]}
        if running_fetches := [fetch for fetch in fetches.values() if not fetch.done()]:
            await asyncio.wait(running_fetches)
        pages, byte_count, registrant_value = {}, 0, get_registrant_value(member_number)
        for shard, fetch in fetches.items():
            page = fetch.result()
            if page and page.position > positions[shard] and byte_count < _MAX_REPLY_FINGERPRINT_BYTES:
                fingerprints = page.fingerprints + page.unshared_fingerprints.get(registrant_value, b"")
                pages[shard] = FreedTags(fingerprints, page.position, page.has_gap)
                byte_count += len(fingerprints)
        return pages

    def _fetch_page(self, shard: int, position: int) -> asyncio.Future[FreedTagPage | None]:
        key = (shard, position)
        if key not in self._pages:
            self._pages[key] = asyncio.get_running_loop().create_future()
            self._router.start_background_task(self._load_page(shard, position))
        return self._pages[key]

    async def _load_page(self, shard: int, position: int) -> None:
        leader = self._leaders.get_leader(format_shard_group(shard)) or ""
        try:
            page = await self._router.call_process(
                leader, ListFreedTags(shard, position), _PAGE_TIMEOUT_SECONDS
            )
        except BodegaError:
            page = None  # The member's position stays, so it gets another turn.
        self._pages[shard, position].set_result(page)
        is_unshared = page is not None and page.position > position and not page.fingerprints
        byte_count = _PAGE_OVERHEAD_BYTES
        if page is not None:
            byte_count += len(page.fingerprints) + sum(map(len, page.unshared_fingerprints.values()))
        if self._cached_byte_count + byte_count <= _MAX_CACHED_BYTES:
            self._cached_byte_count += byte_count
            await asyncio.sleep(_UNSHARED_PAGE_CACHE_SECONDS if is_unshared else _SHARED_PAGE_CACHE_SECONDS)
            self._cached_byte_count -= byte_count
        del self._pages[shard, position]
