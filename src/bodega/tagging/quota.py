"""Counts each member's evaluations in one key service process, durably."""

import asyncio
import contextlib
import logging
from pathlib import Path
from typing import NamedTuple

from bodega.protocol.config import NodeConfig
from bodega.protocol.errors import CorruptionError, InputError, QuotaExceededError
from bodega.protocol.identity import Peer
from bodega.protocol.limits import MAX_BLINDED_ELEMENTS
from bodega.protocol.topology import ProcessRole
from bodega.runtime.checked_file import decode_checked_value, write_checked_file
from bodega.runtime.disk import Disk
from bodega.runtime.paths import path_exists
from bodega.runtime.tasks import run_blocking

logger = logging.getLogger(__name__)

QUOTA_FILE_NAME = "evaluation-quota"  # In a process's data directory.
QUOTA_FORMAT_VERSION = 2  # Version 1 has a count without a name.
# In the directory of a key node whose key was used in an earlier run, until that run's counts are imported.
IMPORT_MARKER_FILE_NAME = "usage-import-required"

_NODE_REMEDY = "the key service's operator can raise {} in [settings.key_service]"
_LEDGER_REMEDY = "the cluster's operator can raise it with `bodega settings DIR --max-evaluations-per-member`"
_MAX_RESERVATION_SIZE = 524_288  # Evaluations per fsync, per member.


class MemberUsage(NamedTuple):
    name: str
    evaluation_count: int


def list_key_processes(config: NodeConfig) -> list[str]:
    """Return those that share the node's quota, from a file that the registry's operator cannot change."""
    names = config.topology.get_process_names(ProcessRole.KEY_SERVICE)
    return [name for name in names if config.topology.processes[name].node == config.name]


def get_usage_marker_path(node_directory: Path, process_name: str) -> Path:
    """The file exists once the process has counts. It is outside `data/`, so that it shows their loss."""
    return node_directory / f"{process_name}.has-usage"


def check_usage_file(node_directory: Path, process_name: str, path: Path) -> None:
    marker_path = get_usage_marker_path(node_directory, process_name)
    if path_exists(marker_path) and not path_exists(path):
        raise InputError(
            f"{process_name} has lost its quota counts in {path}. Mount or restore that file, or run "
            f"`bodega key import-usage OTHER_NODE_DIR {node_directory}` with another key node, or delete "
            f"{marker_path} to count from zero"
        )


def read_usage(path: Path) -> dict[int, MemberUsage]:
    """Return the content of a quota file, by member number. A missing file is empty."""
    try:
        entries = decode_checked_value(
            path.read_bytes(), dict[int, MemberUsage | int], QUOTA_FORMAT_VERSION, str(path), oldest_version=1
        )
    except FileNotFoundError:
        return {}
    except CorruptionError as error:
        raise CorruptionError(f"{error}; delete it to reset this process's quota counts") from error
    return {
        number: MemberUsage("", entry) if isinstance(entry, int) else entry
        for number, entry in entries.items()
    }


def write_usage(disk: Disk, path: Path, usage: dict[int, MemberUsage]) -> None:
    write_checked_file(disk, path, usage, QUOTA_FORMAT_VERSION)


class EvaluationQuota:
    """The file holds an upper bound of each count, written before the evaluations that it covers.

    A restart continues from the bounds, so it never refunds an evaluation. A crash costs each member that
    was tagging its reservation: at most 1% of `member_limit`, and 0.001% of `total_limit`.
    """

    def __init__(self, disk: Disk, path: Path, member_limit: int, total_limit: int | None) -> None:
        self._disk = disk
        self._path = path
        self._total_limit = total_limit
        self.set_member_limit(member_limit)
        self._write_lock = asyncio.Lock()
        self._bounds = read_usage(path)  # Never above those in the file.
        self._usage = dict(self._bounds)
        self._uncovered_numbers: set[int] = set()  # Of members whose count may exceed their bound.
        self._active_numbers: set[int] = set()  # Charged since the last release of reservations.
        self.total_count = sum(usage.evaluation_count for usage in self._usage.values())

    @property
    def member_count(self) -> int:
        return len(self._usage)

    def set_member_limit(self, member_limit: int, is_from_ledger: bool = False) -> None:
        self._member_limit = member_limit
        self._member_remedy = (
            _LEDGER_REMEDY if is_from_ledger else _NODE_REMEDY.format("max_evaluations_per_member")
        )
        self._reservation_size = min(_MAX_RESERVATION_SIZE, member_limit // 100)
        if self._total_limit is not None:
            self._reservation_size = min(self._reservation_size, self._total_limit // 100_000)

    def get_remaining_count(self, member: Peer) -> int:
        """The collective's remainder would reveal how much the others tag, so only its last batch counts."""
        count = self._member_limit - _get_count(self._usage, member.member_number)
        if self._total_limit is not None and self._total_limit - self.total_count < MAX_BLINDED_ELEMENTS:
            count = min(count, self._total_limit - self.total_count)
        return max(0, count)

    async def charge_member(self, member: Peer, element_count: int) -> None:
        """Return once the charge is durable. Raise QuotaExceededError or OSError without charging."""
        number = member.member_number
        used_count = _get_count(self._usage, number)
        for subject, count, limit, remedy in [
            (f"member {member.name!r}", used_count, self._member_limit, self._member_remedy),
            (
                "the collective",
                self.total_count,
                self._total_limit,
                _NODE_REMEDY.format("max_total_evaluations"),
            ),
        ]:
            if limit is not None and count + element_count > limit:
                raise QuotaExceededError(
                    f"{subject} has used {count} of its {limit} evaluations in this process, and the request "
                    f"has {element_count}; {remedy}"
                )
        if number not in self._usage:
            logger.info("first evaluation for member %r (number %d)", member.name, number)
        self._active_numbers.add(number)
        self._add_evaluations(member, element_count)
        try:
            await self._reserve_evaluations(number, used_count + element_count)
        except OSError:
            self._add_evaluations(member, -element_count)
            raise

    async def release_reservations(self, keep_active: bool) -> None:
        """Write exact counts, with `keep_active` only of members not charged since the previous call."""
        async with self._write_lock:
            exact_bounds = {
                number: usage
                for number, usage in self._usage.items()
                if usage.evaluation_count < _get_count(self._bounds, number)
                and not (keep_active and number in self._active_numbers)
            }
            self._active_numbers.clear()
            if exact_bounds:
                self._bounds |= exact_bounds  # Before the write, so that a charge during it reserves again.
                with contextlib.suppress(OSError):  # The file keeps its higher bounds.
                    await self._write_bounds(self._bounds)

    def _add_evaluations(self, member: Peer, element_count: int) -> None:
        count = _get_count(self._usage, member.member_number) + element_count
        self._usage[member.member_number] = MemberUsage(member.name, count)
        self.total_count += element_count

    async def _reserve_evaluations(self, member_number: int, count: int) -> None:
        if count <= _get_count(self._bounds, member_number):
            return
        self._uncovered_numbers.add(member_number)
        async with self._write_lock:
            if count <= _get_count(self._bounds, member_number):  # Another write has covered it.
                return
            bounds = dict(self._bounds)
            for number in sorted({member_number, *self._uncovered_numbers}):
                name, current_count = self._usage[number]
                bounds[number] = MemberUsage(name, current_count + self._reservation_size)
            self._uncovered_numbers.clear()
            await self._write_bounds(bounds)
            self._bounds = bounds

    async def _write_bounds(self, bounds: dict[int, MemberUsage]) -> None:
        """A cancelled caller keeps the lock until the thread ends, or an older file could replace a newer."""
        await run_blocking(write_usage, self._disk, self._path, bounds)


def _get_count(usage: dict[int, MemberUsage], member_number: int) -> int:
    return usage[member_number].evaluation_count if member_number in usage else 0
