"""Reads the freed tags of a gateway's members. The members that read at the same time share each request."""

import asyncio
import collections

import numpy as np
import numpy.typing as npt

from bodega.gateway.leaders import LeaderTable
from bodega.protocol.errors import BodegaError
from bodega.protocol.identity import get_registrant_value
from bodega.protocol.shard_messages import FreedTagPage, FreedTags, ListFreedTags
from bodega.protocol.topology import format_shard_group
from bodega.transport.router import Router

_ROUND_DELAY_SECONDS = 0.05  # A round waits this long for further readers.
_PAGE_TIMEOUT_SECONDS = 2.0
_MAX_REPLY_FINGERPRINT_BYTES = 2**18  # 2 s on a link of 1 Mbit/s, during which no claim is answered.
_MAX_RUNNING_REQUEST_COUNT = 128  # Of all rounds. It bounds the calls on one connection.

_Positions = npt.NDArray[np.uint64]  # By shard.


class FreedTagCursor:
    """How far one watcher has read. In a *turn* it reads the tags that were freed before the turn began."""

    def __init__(self, member_number: int, shard_count: int) -> None:
        self.registrant_value = get_registrant_value(member_number)
        # They are ahead of the member's own positions where the pages had nothing for it.
        self.positions: _Positions = np.zeros(shard_count, np.uint64)
        self.turn_positions: _Positions | None = None  # Where the turn ends.
        # Of the next read. It falls when pages exceed a reply, since those are read again.
        self.max_shard_count = shard_count

    @property
    def has_turn(self) -> bool:
        return self.turn_positions is not None

    def acknowledge_positions(self, data: bytes) -> None:
        np.maximum(self.positions, np.frombuffer(data, "<u8"), out=self.positions)
        if self.turn_positions is not None and (self.positions >= self.turn_positions).all():
            self.end_turn()

    def end_turn(self) -> None:
        self.turn_positions = None


class _Round:
    """One request for each distinct shard and position of its readers, whose indexes are in `cursors`."""

    def __init__(self) -> None:
        self.cursors: list[FreedTagCursor] = []
        self.is_requested: list[npt.NDArray[np.bool_]] = []  # By reader, then by shard.
        self.pages: dict[int, list[tuple[int, FreedTagPage]]] = collections.defaultdict(list)  # By reader.
        self.is_finished = asyncio.Event()


class FreedPages:
    def __init__(self, router: Router, leaders: LeaderTable, shard_count: int) -> None:
        self._router = router
        self._leaders = leaders
        self.stop_positions: _Positions = np.zeros(shard_count, np.uint64)
        self._stop_times = [0.0] * shard_count  # When each stop position was reached.
        self._next_round: _Round | None = None
        self._request_slots = asyncio.Semaphore(_MAX_RUNNING_REQUEST_COUNT)

    def record_stop_position(self, shard: int, position: int) -> bool:
        """Return whether more tags were freed."""
        if has_advanced := bool(position > self.stop_positions[shard]):
            self._stop_times[shard] = asyncio.get_running_loop().time()
        self.stop_positions[shard] = position
        return has_advanced

    def _compute_age_seconds(self, shard: int, page: FreedTagPage) -> float:
        """Members are woken in stages, and this lets all of them count their shares from the same time."""
        is_known = page.position <= self.stop_positions[shard]
        return asyncio.get_running_loop().time() - self._stop_times[shard] if is_known else 0.0

    def needs_turn(self, cursor: FreedTagCursor) -> bool:
        return not cursor.has_turn and bool((cursor.positions < self.stop_positions).any())

    def start_turn(self, cursor: FreedTagCursor) -> None:
        if (cursor.positions < self.stop_positions).any():
            cursor.turn_positions = self.stop_positions.copy()

    async def read_pages(self, cursor: FreedTagCursor) -> dict[int, FreedTags]:
        """Return the member's next pages that list something, and advance `cursor` past the others.

        The turn ends when it is complete, or when a read makes no progress.
        """
        random, old_positions = self._router.runtime.random, cursor.positions.copy()
        is_requested = cursor.positions < self.stop_positions
        if is_partial := np.count_nonzero(is_requested) > cursor.max_shard_count:
            shards = random.sample(is_requested.nonzero()[0].tolist(), cursor.max_shard_count)
            is_requested[:] = False
            is_requested[shards] = True
        pages = await self._join_round(cursor, is_requested)
        random.shuffle(pages)  # Members of one stage then race less.
        freed_tags, byte_count = {}, 0
        for shard, page in pages:
            if byte_count < _MAX_REPLY_FINGERPRINT_BYTES:
                fingerprints = page.fingerprints + page.holder_fingerprints.get(cursor.registrant_value, b"")
                freed_tags[shard] = FreedTags(
                    fingerprints, page.position, page.has_gap, self._compute_age_seconds(shard, page)
                )
                byte_count += len(fingerprints)
        if byte_count >= _MAX_REPLY_FINGERPRINT_BYTES:
            cursor.max_shard_count = len(freed_tags)
        else:
            cursor.max_shard_count = min(2 * cursor.max_shard_count, len(is_requested))
        if not (freed_tags or is_partial) and (cursor.positions == old_positions).all():
            cursor.end_turn()
        cursor.acknowledge_positions(old_positions.tobytes())
        return freed_tags

    async def _join_round(
        self, cursor: FreedTagCursor, is_requested: npt.NDArray[np.bool_]
    ) -> list[tuple[int, FreedTagPage]]:
        if (next_round := self._next_round) is None:
            next_round = self._next_round = _Round()
            self._router.start_background_task(self._run_round(next_round))
        reader = len(next_round.cursors)
        next_round.cursors.append(cursor)
        next_round.is_requested.append(is_requested)
        await next_round.is_finished.wait()
        return next_round.pages.pop(reader, [])

    async def _run_round(self, readers: _Round) -> None:
        await asyncio.sleep(_ROUND_DELAY_SECONDS)
        self._next_round = None
        values = np.array([cursor.registrant_value for cursor in readers.cursors], "<u2")
        positions = np.array([cursor.positions for cursor in readers.cursors])
        is_requested = np.array(readers.is_requested)

        async def read_page(shard: int, position: int, indexes: npt.NDArray[np.intp]) -> None:
            page = await self._fetch_page(ListFreedTags(shard, position, values[indexes].tobytes()))
            if page is None or page.position <= position:
                return
            positions[indexes, shard] = page.position
            for index, value in zip(indexes.tolist(), values[indexes].tolist(), strict=True):
                if value in page.holder_fingerprints or page.fingerprints or page.has_gap:
                    readers.pages[index].append((shard, page))
                    positions[index, shard] = position  # The reply may be lost, so the member advances it.

        try:
            async with asyncio.TaskGroup() as tasks:
                for shard in np.flatnonzero(is_requested.any(axis=0)).tolist():
                    indexes = is_requested[:, shard].nonzero()[0]
                    starts = positions[indexes, shard]
                    for position in dict.fromkeys(starts.tolist()):
                        tasks.create_task(read_page(shard, position, indexes[starts == position]))
            for cursor, row in zip(readers.cursors, positions, strict=True):
                np.maximum(cursor.positions, row, out=cursor.positions)
        finally:
            readers.is_finished.set()

    async def _fetch_page(self, request: ListFreedTags) -> FreedTagPage | None:
        """Return None after a failure. The members' positions then stay, so they get another turn."""
        async with self._request_slots:
            if (leader := self._leaders.get_leader(format_shard_group(request.shard))) is None:
                return None
            try:
                return await self._router.call_process(leader, request, _PAGE_TIMEOUT_SECONDS)
            except BodegaError:
                return None
