"""A history is a list of calls from clients to the ledger and the shards.

Each process appends a line to its own file before it sends a request and another when the outcome
arrives, so a killed process leaves calls without an end: those may or may not have happened.
"""

import itertools
import math
import os
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any

import msgspec

from bodega.protocol import ledger_messages, shard_messages
from bodega.protocol.errors import BodegaError, ErrorBody, OutcomeUnknownError, decode_error, encode_error
from bodega.protocol.records import exclusion_messages
from bodega.protocol.request import Request, get_response_type

RecordedRequest = (
    ledger_messages.OpenSession
    | ledger_messages.RenewSession
    | ledger_messages.CloseSession
    | ledger_messages.AcceptUpdate
    | ledger_messages.ListUpdates
    | shard_messages.ClaimTags
    | shard_messages.LookUpTags
    | shard_messages.RegisterTags
    | shard_messages.WaitUntilSaved
    | exclusion_messages.ExcludeTags
    | exclusion_messages.LiftExclusions
)


class Call(msgspec.Struct, omit_defaults=True):
    client: str
    request: RecordedRequest
    start: float
    end: float | None = None
    response: Any = None
    error: ErrorBody | None = None

    @property
    def has_succeeded(self) -> bool:
        return self.end is not None and self.error is None

    @property
    def is_unknown(self) -> bool:
        return self.end is None or (
            self.error is not None and isinstance(decode_error(self.error), OutcomeUnknownError)
        )

    @property
    def effect_deadline(self) -> float:
        """The latest time at which the call can have taken effect."""
        return math.inf if self.end is None or self.is_unknown else self.end

    def widen_interval(self, margin_seconds: float) -> "Call":
        end = None if self.end is None else self.end + margin_seconds
        return msgspec.structs.replace(self, start=self.start - margin_seconds, end=end)

    def set_outcome(self, end: float, outcome: object) -> None:
        self.end = end
        if isinstance(outcome, BodegaError):
            self.error = encode_error(outcome)
        else:
            self.response = outcome


class _Outcome(msgspec.Struct, array_like=True):
    end: float
    response: Any
    error: ErrorBody | None


class _Line(msgspec.Struct, array_like=True):
    call_number: int
    call: Call | None
    outcome: _Outcome | None


class CallRecorder:
    """A CallObserver that appends to a file of its own."""

    def __init__(self, path: Path, client: str, get_time: Callable[[], float]) -> None:
        self._descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL | os.O_APPEND, 0o600)
        self._client = client
        self._get_time = get_time
        self._call_numbers = itertools.count()

    def __call__(self, request: Request[Any]) -> Callable[[object], None]:
        if not isinstance(request, RecordedRequest):
            return lambda outcome: None
        call_number = next(self._call_numbers)
        call = Call(self._client, request, self._get_time())
        self._append_line(_Line(call_number, call, None))

        def record_outcome(outcome: object) -> None:
            end = self._get_time()
            call.set_outcome(end, outcome)
            self._append_line(_Line(call_number, None, _Outcome(end, call.response, call.error)))

        return record_outcome

    def _append_line(self, line: _Line) -> None:
        os.write(self._descriptor, msgspec.json.encode(line) + b"\n")


def iter_complete_lines(path: Path) -> Iterator[bytes]:
    """Skip a last line that a kill has cut short."""
    with path.open("rb") as lines:
        yield from (line for line in lines if line.endswith(b"\n"))


def merge_recordings(paths: Iterable[Path]) -> list[Call]:
    """Read the files of CallRecorders into one history, ordered by start time."""
    decode_line = msgspec.json.Decoder(_Line).decode
    history: list[Call] = []
    for path in paths:
        calls: dict[int, Call] = {}
        for line in map(decode_line, iter_complete_lines(path)):
            if line.call is not None:
                calls[line.call_number] = line.call
            elif line.outcome is not None:
                call = calls[line.call_number]
                call.end, call.response, call.error = (
                    line.outcome.end,
                    line.outcome.response,
                    line.outcome.error,
                )
                _convert_response(call)
        history += calls.values()
    return sorted(history, key=lambda call: call.start)


def write_history(path: Path, history: Iterable[Call]) -> None:
    with path.open("wb") as output:
        output.writelines(msgspec.json.encode(call) + b"\n" for call in history)


def read_history(path: Path) -> list[Call]:
    with path.open("rb") as lines:
        history = list(map(msgspec.json.Decoder(Call).decode, filter(bytes.strip, lines)))
    for call in history:
        _convert_response(call)
    return history


def _convert_response(call: Call) -> None:
    if call.has_succeeded:
        call.response = msgspec.convert(call.response, get_response_type(type(call.request)))
