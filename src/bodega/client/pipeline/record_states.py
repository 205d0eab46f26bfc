"""What the registry has said about each record, saved so that a member that rejoins does not ask again.

The file is only a cache, and a state is used only if all of this holds:

- the file matches its checksum, the run and the member;
- the ledger's history contains the marks that were saved with it, so no restore has undone an answer;
- the record's block has the same tags as before. States are stored by record index, at two bits each, so
  an edit of the source costs the states of its block, and an insertion those of all later blocks.
"""

import asyncio
import enum
import logging
from pathlib import Path
from typing import Any, cast

import msgspec
import numpy as np
import numpy.typing as npt
import xxhash

from bodega.client.connection.history import HistoryVerifier
from bodega.protocol.errors import BodegaError
from bodega.protocol.history import HistoryMark
from bodega.protocol.records.tags import TagArray
from bodega.runtime.checked_file import read_checked_file, write_checked_parts
from bodega.runtime.disk import Disk
from bodega.runtime.executors import run_in_thread
from bodega.runtime.tasks import run_blocking

logger = logging.getLogger(__name__)

FILE_NAME = "record-states"
FORMAT_VERSION = 1

_BLOCK_RECORD_COUNT = 8192
_MIN_SAVE_INTERVAL_SECONDS = 5.0
_SAVED_RECORDS_PER_SECOND = 500_000  # Each save rewrites the file, so this limits the writes to 125 kB/s.

StateArray = npt.NDArray[np.uint8]


class RecordState(enum.IntEnum):
    UNREGISTERED = 0
    UNIQUE = 1
    SHARED = 2
    DONE = 3  # In an accepted update, which is final.


class _Block(msgspec.Struct, frozen=True, array_like=True, gc=False):
    record_count: int  # Its later records are UNREGISTERED.
    tag_digest: bytes


class _SavedStates(msgspec.Struct):
    owner: tuple[str, str]
    marks: list[HistoryMark]
    blocks: list[_Block]
    low_bits: bytes
    high_bits: bytes
    is_done_final: bool = False  # Release 0.4.0 also saved excluded records as DONE.
    member_number: int | None = None  # Release 0.6.0 did not save it.


class RecordStates:
    """`owner` is the run id and the member's name.

    A member that was revoked and added again has another `member_number`. It must register its records
    again, because shards send the notices of freed tags to that number.
    """

    def __init__(
        self,
        directory: Path,
        disk: Disk,
        owner: tuple[str, str],
        member_number: int,
        history: HistoryVerifier,
    ) -> None:
        self._path = directory / FILE_NAME
        self._disk = disk
        self._owner = owner
        self._member_number = member_number
        self._history = history
        # Both also cover loaded blocks whose tags have not arrived yet, which a save must keep.
        self._blocks: list[_Block] = []
        self._planes = (bytearray(), bytearray())  # The low and the high bit of each state, as in the file.
        self._record_count = 0  # Returned by `match_tags`.
        self._block_digest = xxhash.xxh3_128()
        self._pending_tags: TagArray = np.zeros((0, 2), np.uint64)
        self._has_changed = False

    async def load(self) -> None:
        """Call this before `match_tags`. It waits for the ledger if there is a file."""
        try:
            saved = await run_in_thread(read_checked_file, self._path, _SavedStates, FORMAT_VERSION)
        except FileNotFoundError:
            return
        except (BodegaError, OSError) as error:
            logger.warning("asking about all records again: %s", error)
            return
        if saved.owner != self._owner or saved.member_number not in (None, self._member_number):
            return
        if await self._history.adopt_marks(saved.marks):
            self._planes, self._blocks = await run_in_thread(_read_planes, saved), saved.blocks
        else:
            logger.warning("asking about all records again: the cluster has lost part of its history")

    def match_tags(self, tags: TagArray, is_last: bool) -> tuple[TagArray, StateArray]:
        """Take the source's next tags, and return the next tags with their states.

        The tags of a loaded block are held back until all of them have arrived, or `is_last`.
        """
        tags = np.concatenate([self._pending_tags, tags]) if len(self._pending_tags) else tags
        first_record = self._record_count
        while len(remaining := tags[self._record_count - first_record :]):
            block_index, offset = divmod(self._record_count, _BLOCK_RECORD_COUNT)
            part = np.ascontiguousarray(remaining[: _BLOCK_RECORD_COUNT - offset]).data
            if offset == 0 and not self._start_block(block_index, part, is_last):
                break
            self._block_digest.update(part)
            self._blocks[block_index] = _Block(offset + len(part), self._block_digest.digest())
            self._record_count += len(part)
        self._pending_tags = remaining
        byte_range = slice(first_record // 8, -(-self._record_count // 8))
        low, high = (np.unpackbits(np.frombuffer(plane[byte_range], np.uint8)) for plane in self._planes)
        states = (2 * high + low)[first_record % 8 :][: self._record_count - first_record]
        return tags[: len(states)], states

    def set_states(self, record_indexes: npt.NDArray[Any], states: StateArray | RecordState) -> None:
        """`history` must have observed the mark of the answer. `record_indexes` must be distinct."""
        byte_indexes = (record_indexes >> 3).astype(np.intp)
        bits = np.uint8(128) >> (record_indexes & 7).astype(np.uint8)
        for plane_index, plane in enumerate(self._planes):
            values = np.frombuffer(plane, np.uint8)
            new_bits = bits * (np.asarray(states, np.uint8) >> plane_index & 1)
            np.bitwise_xor.at(values, byte_indexes, values.take(byte_indexes) & bits ^ new_bits)
        self._has_changed = True

    async def run(self) -> None:
        while True:
            await asyncio.sleep(
                max(_MIN_SAVE_INTERVAL_SECONDS, 8 * len(self._planes[0]) / _SAVED_RECORDS_PER_SECOND)
            )
            await self.save()

    async def save(self) -> None:
        if not self._has_changed:
            return
        path, self._has_changed = self._path, False
        low_bits, high_bits = (cast(bytes, plane) for plane in self._planes)
        saved = _SavedStates(
            self._owner,
            self._history.get_marks(),
            self._blocks,
            low_bits,
            high_bits,
            is_done_final=True,
            member_number=self._member_number,
        )
        data = msgspec.msgpack.encode(saved)  # The only copy of the states.
        try:
            await run_blocking(write_checked_parts, self._disk, path, [data], FORMAT_VERSION)
        except OSError as error:
            logger.warning("cannot save %s, so the next start will ask about more records: %s", path, error)
        except asyncio.CancelledError:
            self._has_changed = True
            raise

    def _start_block(self, block_index: int, tags: memoryview, is_last: bool) -> bool:
        """Clear the block's states unless `tags` start with its loaded ones. False if more are needed."""
        if block_index == len(self._blocks):
            self._blocks.append(_Block(0, b""))
        block = self._blocks[block_index]
        if len(tags) < block.record_count and not is_last:
            return False
        if not block.record_count or xxhash.xxh3_128_digest(tags[: block.record_count]) != block.tag_digest:
            start, byte_count = self._record_count // 8, _BLOCK_RECORD_COUNT // 8
            for plane in self._planes:
                plane[start : start + byte_count] = bytes(byte_count)
        self._block_digest.reset()
        return True


def _read_planes(saved: _SavedStates) -> tuple[bytearray, bytearray]:
    planes = bytearray(saved.low_bits), bytearray(saved.high_bits)
    if not saved.is_done_final:
        low, high = (np.frombuffer(plane, np.uint8) for plane in planes)
        is_kept = ~(low & high)
        low &= is_kept
        high &= is_kept
    return planes
