"""The log of who changed what. A change and its entry are one Raft entry, so neither exists alone.

Every command that is proposed within `attribute_change` is logged. The ledger handles each request of an
operator within it, so the handler of a new request needs no call of its own.
"""

import asyncio
import contextlib
import contextvars
import reprlib
from collections.abc import Callable, Iterator
from typing import Any

import msgspec

from bodega.ledger.commands import LoggedCommand, encode_command
from bodega.ledger.leader.leadership_proxy import LeadershipProxy
from bodega.ledger.live_state import LiveState
from bodega.protocol.access.access_messages import Change, MergeAccessRecords
from bodega.protocol.access.member_messages import RecordMemberNames
from bodega.protocol.identity import OPERATOR_ROLES, KeyBinding, Peer
from bodega.protocol.ledger_messages import RevokeMember, SetNormLimits, SetTopology
from bodega.protocol.request import Request
from bodega.protocol.revocations import MIN_NAME_ID
from bodega.protocol.run.backup_messages import ChangeBackupRecord
from bodega.protocol.run.run_settings import ChangeRunSettings
from bodega.protocol.run.steering_messages import SetSchedule
from bodega.raft.interface import Leadership

MAX_CHANGE_COUNT = 16_384  # The log is part of every checkpoint.
_MAX_DETAILS_LENGTH = 400

# The author, the action and the details.
_current_change = contextvars.ContextVar[tuple[Peer, str, str] | None]("current_change", default=None)


@contextlib.contextmanager
def attribute_change(author: Peer, action: str, details: str) -> Iterator[None]:
    """`details` must hold no secret and no tag: read-only operators and backups get it."""
    if len(details) > _MAX_DETAILS_LENGTH:
        details = details[:_MAX_DETAILS_LENGTH] + "..."
    token = _current_change.set((author, action, details))
    try:
        yield
    finally:
        _current_change.reset(token)


def attribute_request(
    peer: Peer, request: Request[Any], live: LiveState
) -> contextlib.AbstractContextManager[None]:
    if peer.role not in OPERATOR_ROLES or (details := _describe_request(request, live)) is None:
        return contextlib.nullcontext()
    return attribute_change(peer, type(request).__name__, details)


def append_change(changes: tuple[Change, ...], change: Change) -> tuple[Change, ...]:
    """A retry, or a further command of the same request, adds no entry."""
    last = changes[-1] if changes else None
    if last and last == msgspec.structs.replace(change, number=last.number, unix_time=last.unix_time):
        return changes
    number = last.number + 1 if last else 1
    return (*changes[1 - MAX_CHANGE_COUNT :], msgspec.structs.replace(change, number=number))


class LoggingLeadership(LeadershipProxy):
    """A `Leadership` that adds the current change, if there is one, to each command."""

    def __init__(self, leadership: Leadership, live: LiveState, get_unix_time: Callable[[], float]) -> None:
        super().__init__(leadership, live)
        self._get_unix_time = get_unix_time

    def propose_command(self, command: bytes) -> asyncio.Future[Any]:
        current = _current_change.get()
        if current:
            author, action, details = current
            change = Change(0, int(self._get_unix_time()), author.role, author.name, action, details)
            command = encode_command(LoggedCommand(change, command))
        return self._leadership.propose_command(command)


def _describe_request(request: Request[Any], live: LiveState) -> str | None:
    """Return None for a request that commits an entry, but changes nothing that an operator decides."""
    match request:
        case ChangeRunSettings() | SetNormLimits():
            return " ".join(f"{name}={value}" for name, value in request.changes.items()) or None
        case ChangeBackupRecord():  # Scheduled backups would displace all other entries.
            run_ids = request.change.restored_run_ids
            return f"restored_run_ids={list(run_ids)}" if run_ids else None
        case SetTopology(topology=topology):
            nodes = {process.node for process in topology.processes.values()}
            old_nodes = {process.node for process in live.get_topology(topology).processes.values()}
            return (
                f"version={topology.version} added={sorted(nodes - old_nodes)} "
                f"removed={sorted(old_nodes - nodes)} retiring={topology.retiring_processes}"
            )
        case RevokeMember(member_number=number):
            if number >= MIN_NAME_ID:
                return f"revocation_id={number}"
            return f"member={live.member_names.get(number, '')!r} member_number={number}"
        case SetSchedule(schedule=schedule) if schedule:
            points = " ".join(f"{token_count}:{rate:g}" for token_count, rate in schedule.points)
            return f"has_cosine_decay={schedule.has_cosine_decay} {points=}"
        case RecordMemberNames():
            return f"count={len(request.names)} names={list(request.names.values())}"
        case MergeAccessRecords(records=records):
            return f"token_count={len(records.tokens)} operators={[item.name for item in records.operators]}"
    fields = (_describe_field(name, value) for name, value in msgspec.structs.asdict(request).items())
    return " ".join(dict.fromkeys(filter(None, fields)))


def _describe_field(name: str, value: object) -> str:
    match value:
        case Peer():
            return f"{value.role}={value.name!r} key_version={value.key_version}"
        case bytes() if name == "public_key":
            return f"{name}={value[:8].hex()}"
        case _ if name in ("certificate", "range_ids", "seen_index"):
            return ""
        case KeyBinding():
            return _describe_field("public_key", value.public_key)
        case None | bytes():
            return ""
    return f"{name}={value!r}" if isinstance(value, str) else f"{name}={reprlib.repr(value)}"
