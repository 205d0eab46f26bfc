"""Counts each member's evaluations in one key service process, durably."""

import asyncio
from pathlib import Path

from bodega.protocol.errors import CorruptionError, QuotaExceededError
from bodega.protocol.identity import Peer
from bodega.runtime.checked_file import read_checked_file, write_checked_file
from bodega.runtime.disk import Disk

QUOTA_FORMAT_VERSION = 1


class EvaluationQuota:
    """The file holds an upper bound of each count, written before the evaluations that it covers.

    A restart continues from the bounds, so it never refunds an evaluation, and it costs a member at
    most `reservation_size` of them.
    """

    def __init__(self, disk: Disk, path: Path, reservation_size: int) -> None:
        self._disk = disk
        self._path = path
        self._reservation_size = reservation_size
        self._write_lock = asyncio.Lock()
        try:
            self._durable_bounds = read_checked_file(path, dict[int, int], QUOTA_FORMAT_VERSION)
        except FileNotFoundError:
            self._durable_bounds = {}
        except CorruptionError as error:
            raise CorruptionError(f"{error}; delete it to reset this process's quota counts") from error
        self._counts = dict(self._durable_bounds)

    async def charge_member(self, member: Peer, element_count: int, limit: int) -> None:
        """Return once the charge is durable. Raise QuotaExceededError or OSError without charging."""
        number = member.member_number
        count = self._counts.get(number, 0) + element_count
        if count > limit:
            raise QuotaExceededError(
                f"member {member.name!r} has used {count - element_count} of its {limit} evaluations in "
                f"this process and asks for {element_count}; the key service's operator can raise "
                "max_evaluations_per_member in [settings.key_service]"
            )
        self._counts[number] = count
        try:
            await self._reserve_evaluations(number, count)
        except OSError:
            self._counts[number] -= element_count
            raise

    async def _reserve_evaluations(self, member_number: int, count: int) -> None:
        if count <= self._durable_bounds.get(member_number, 0):
            return
        async with self._write_lock:
            if count <= self._durable_bounds.get(member_number, 0):  # Another write has covered it.
                return
            bounds = self._durable_bounds | {
                number: current_count + self._reservation_size
                for number, current_count in self._counts.items()
                if current_count > self._durable_bounds.get(number, 0)
            }
            await asyncio.to_thread(write_checked_file, self._disk, self._path, bounds, QUOTA_FORMAT_VERSION)
            self._durable_bounds = bounds
