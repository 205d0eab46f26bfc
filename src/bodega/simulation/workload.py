"""The workload directory: client files and a schedule of joins and faults. See docs/simulation.md."""

from pathlib import Path
from typing import Annotated, Literal

import msgspec

from bodega.protocol.errors import InputError
from bodega.tagging.normalization import normalize_text

SCHEDULE_FILE_NAME = "schedule.json"
LEADER_NAME = "leader"  # As a server's name: whichever server leads the ledger at that moment.

Seconds = Annotated[float, msgspec.Meta(ge=0)]
Phase = Literal["training", "update_in_flight"]

_ACTIONS = {
    "client": ("join", "kill", "restart", "pause", "resume", "disconnect", "reconnect"),
    "server": ("kill", "restart", "pause", "resume", "wipe"),
    "aggregator": ("kill", "restart"),
    "network": ("partition", "heal"),
}


class ClientSpec(msgspec.Struct):
    file: str
    training_delay_seconds_per_record: Seconds = 0.0
    records_per_update: Annotated[int, msgspec.Meta(ge=1)] = 4096  # A maximum.
    clock_offset_seconds: float = 0.0


class Event(msgspec.Struct, omit_defaults=True):
    at_seconds: Seconds
    target: Literal["client", "server", "aggregator", "network"]
    action: str
    name: str | None = None
    phase: Phase | None = None
    keep_local_state: bool = True
    groups: list[list[str]] = []
    one_way: bool = False


class Schedule(msgspec.Struct):
    clients: dict[str, ClientSpec]
    events: list[Event]
    lease_seconds: Annotated[float, msgspec.Meta(gt=0)] = 30.0
    server_count: Annotated[int, msgspec.Meta(ge=1)] = 3

    def get_server_names(self) -> list[str]:
        return [f"server-{number}" for number in range(1, self.server_count + 1)]


class _Record(msgspec.Struct):
    text: str


def read_schedule(directory: Path) -> Schedule:
    path = directory / SCHEDULE_FILE_NAME
    try:
        schedule = msgspec.json.decode(path.read_text(encoding="utf-8-sig"), type=Schedule)
    except OSError as error:
        raise InputError(f"cannot read {path}: {error.strerror}") from error
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InputError(f"{path}: {error}") from error
    for index, event in enumerate(schedule.events):
        if problem := _find_event_problem(schedule, event):
            raise InputError(f"{path}: events[{index}] {problem}")
    return schedule


def write_schedule(directory: Path, schedule: Schedule) -> None:
    (directory / SCHEDULE_FILE_NAME).write_bytes(msgspec.json.format(msgspec.json.encode(schedule)))


def read_client_texts(path: Path) -> list[str]:
    """Read a client's records after NFC. The checker must not depend on the client's own reader."""
    try:
        lines = path.read_bytes().removeprefix(b"\xef\xbb\xbf").split(b"\n")
    except OSError as error:
        raise InputError(f"cannot read {path}: {error.strerror}") from error
    decode_record = msgspec.json.Decoder(_Record).decode
    texts = []
    for line_number, line in enumerate(lines, start=1):
        try:
            if line.strip():
                texts.append(normalize_text(decode_record(line).text))
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise InputError(f"{path}, line {line_number}: {error}") from error
    return texts


def write_client_texts(path: Path, texts: list[str]) -> None:
    path.write_bytes(msgspec.json.Encoder().encode_lines([_Record(text) for text in texts]))


def format_client_name(number: int) -> str:
    return f"client-{number:04}"


def _find_event_problem(schedule: Schedule, event: Event) -> str | None:
    servers = schedule.get_server_names()
    if event.action not in _ACTIONS[event.target]:
        return f"has action {event.action!r}, but a {event.target} takes one of {_ACTIONS[event.target]}"
    if event.target == "client" and event.name not in schedule.clients:
        return f"names the unknown client {event.name!r}"
    if event.target == "server" and event.name not in [*servers, LEADER_NAME]:
        return f"names the unknown server {event.name!r}"
    if event.phase is not None and event.target != "client":
        return "has a phase, which only a client has"
    if event.action == "partition":
        if len(event.groups) < 2:
            return "needs at least two groups"
        if unknown_names := [name for group in event.groups for name in group if name not in servers]:
            return f"partitions the unknown servers {unknown_names}"
    return None
