"""Appends a process's calls to its own MessagePack stream, unbuffered so that SIGKILL loses nothing.

A tag is recorded if its first byte is a multiple of the sampling modulus, so every client records the
same tags and each of those has its complete history.
"""

import collections
import contextvars
import functools
import itertools
import os
import time
from pathlib import Path

import msgspec
import numpy as np
from scan_for_leaks import find_leaks
from uploads import summarize_upload

from bodega.protocol.errors import NotLeaderError, RequestRefusedError, RetryableError

DIRECTORY_VARIABLE = "CHECK_HISTORY_DIRECTORY"
JOB_VARIABLE = "CHECK_JOB"
MODULUS_VARIABLE = "CHECK_SAMPLING_MODULUS"

_WRITING_CALLS = {"ClaimTags", "RegisterTags", "ExcludeTags", "AcceptUpdate", "CloseSession", "RenewSession"}
_RECORDED_CALLS = _WRITING_CALLS | {
    "OpenSession",
    "GetModelVersion",
    "LookUpTags",
    "WatchRecords",
    "VerifyHistory",
}
_call_numbers = itertools.count()
_chunks_by_digest = collections.defaultdict(dict)  # Of unfinished uploads, by offset.

job_name = contextvars.ContextVar("job_name", default="")  # Set by a process that runs several jobs.


@functools.cache
def _open_history(job: str) -> int:
    name = f"{job or os.environ[JOB_VARIABLE]}.{os.getpid()}.{time.time_ns()}.history"
    return os.open(Path(os.environ[DIRECTORY_VARIABLE]) / name, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)


def record_event(event: str, **fields) -> None:
    data = msgspec.msgpack.encode({"event": event, "time": time.time(), **fields})
    os.write(_open_history(job_name.get()), len(data).to_bytes(4, "little") + data)


def decode_events(data: bytes) -> tuple[list[dict], int]:
    """Return the complete events of a stream, and their size in bytes."""
    events, offset = [], 0
    while (stop := offset + 4 + int.from_bytes(data[offset : offset + 4], "little")) <= len(data):
        events.append(msgspec.msgpack.decode(data[offset + 4 : stop]))
        offset = stop
    return events, offset


def _convert_struct(value) -> dict:
    return msgspec.to_builtins(value, builtin_types=[bytes]) or {}


def _sample_notices(notices) -> dict:
    """Every sampling modulus divides 256."""
    freed_tags = []
    for shard, freed in notices.freed_tags.items():
        fingerprints = np.frombuffer(freed.fingerprints, "<u4")
        freed_tags.append((shard, freed.position, fingerprints[fingerprints % 256 == 0].tobytes()))
    hints = np.frombuffer(notices.sharing_hints, "<u4")[1::2]
    return {"freed_tags": freed_tags, "shared_fingerprints": hints[hints % 256 == 0].tobytes()}


@functools.lru_cache(maxsize=16_384)
def _get_first_send_time(request_text: str) -> float:
    """A lease counts from the first attempt of its request."""
    return time.time()


def _record_upload(request) -> None:
    chunks = _chunks_by_digest[request.digest]
    chunks[request.offset] = bytes(request.data)
    if sum(map(len, chunks.values())) == request.byte_count:
        del _chunks_by_digest[request.digest]
        if summary := summarize_upload(b"".join(chunks[offset] for offset in sorted(chunks))):
            record_event("upload", update_id=request.blob_name.split(".")[2], **summary)


def observe_call(request):
    call = type(request).__name__
    if call == "UploadChunk":
        _record_upload(request)
    elif patterns := find_leaks(msgspec.msgpack.encode(request)):
        record_event("leak", call=call, patterns=patterns)
    if call not in _RECORDED_CALLS:
        return lambda _: None
    number, fields = next(_call_numbers), _convert_struct(request)
    for name in (
        "blob_receipts",
        "marks",
        "certificate",
        "removed_claims",
        *(["claims"] if call == "WatchRecords" else []),
    ):
        fields.pop(name, None)
    for claims in fields["claims"] if call == "AcceptUpdate" else ():
        if offsets := np.frombuffer(claims.pop("offsets", b""), "<u4").tolist():
            claims["ranges"] = np.array([(offset, offset + 1) for offset in offsets], "<u4").tobytes()
    if "tags" in fields:
        tags = np.frombuffer(request.tags, np.uint8).reshape(-1, 16)
        is_sampled = tags[:, 0].astype(int) % int(os.environ[MODULUS_VARIABLE]) == 0
        fields |= {"tags": tags[is_sampled].tobytes(), "tag_count": len(tags)}
    is_lease_request = call in ("OpenSession", "RenewSession")
    is_identified = is_lease_request and (fields.get("opening_id") or fields.get("send_time_ms"))
    send_time = _get_first_send_time(repr(request)) if is_identified else time.time()
    has_effect = call in _WRITING_CALLS
    if has_effect:
        record_event("send", call=call, number=number, request=fields)

    def record_outcome(outcome) -> None:
        common = {"call": call, "number": number, "send_time": send_time}
        if isinstance(outcome, Exception):
            if has_effect or not isinstance(outcome, RetryableError):
                is_refused = isinstance(outcome, NotLeaderError | RequestRefusedError)
                record_event("error", error=type(outcome).__name__, is_refused=is_refused, **common)
            return
        if call == "VerifyHistory":
            return
        response = _sample_notices(outcome) if call == "WatchRecords" else _convert_struct(outcome)
        if "tags" in fields:
            states = np.frombuffer(response.pop("sharing" if call == "RegisterTags" else "states"), np.uint8)
            response["states"] = states[is_sampled].tobytes()
            if call == "ClaimTags":
                response["offsets"] = np.frombuffer(outcome.offsets, "<u4")[is_sampled[states == 1]].tobytes()
                del response["claim_ids"], response["receipt"]
        record_event("reply", request=None if has_effect else fields, response=response, **common)

    return record_outcome


def install_recorder(runtime) -> None:
    runtime.observe_call = observe_call
