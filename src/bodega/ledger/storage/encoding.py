"""Encodes the live state in short steps of the event loop, while commands go on changing it."""

import asyncio
from collections.abc import AsyncIterator, Sequence
from typing import Any, TypeVar, cast

import msgspec

from bodega.ledger.live_state import Feed, LiveState
from bodega.protocol.versions import CLUSTER_VERSION_5

SequenceT = TypeVar("SequenceT", bound=Sequence[Any])

_VALUES_PER_SLICE = 16_384  # Of ranges or events: about half a millisecond.
_SLICED_FIELDS = ("sessions", "feeds")
_VERSION_5_FIELDS = LiveState.__struct_fields__[: LiveState.__struct_fields__.index("model_norms") + 1]


async def iter_slices(values: SequenceT, slice_length: int) -> AsyncIterator[SequenceT]:
    """Let the event loop run before each slice."""
    for start in range(0, len(values), slice_length):
        await asyncio.sleep(0)
        yield cast(SequenceT, values[start : start + slice_length])


async def encode_parts(live: LiveState) -> object:
    """Return a value that encodes as `live` does at the call, with its fields already encoded."""
    # Before cluster version 6, the bytes, and so the digest, are those of release 0.6.0.
    names = _VERSION_5_FIELDS if live.cluster_version <= CLUSTER_VERSION_5 else LiveState.__struct_fields__
    # Commands change fields in place, so each is encoded or copied before the first `await`.
    state: dict[str, Any] = {
        name: None if name in _SLICED_FIELDS else msgspec.Raw(msgspec.msgpack.encode(getattr(live, name)))
        for name in names
    }
    session_ids = list(live.sessions)
    sessions = list(map(msgspec.structs.replace, live.sessions.values()))
    feeds = [Feed(feed.cursor, feed.events.copy()) for feed in live.feeds]
    encoded_sessions = await _encode_each(sessions, len(feeds))
    state["sessions"] = dict(zip(session_ids, encoded_sessions, strict=True))
    state["feeds"] = await _encode_each(feeds, max(len(feed.events) for feed in feeds))
    return state


async def _encode_each(values: list[Any], max_value_length: int) -> list[msgspec.Raw]:
    encoded_values: list[msgspec.Raw] = []
    async for batch in iter_slices(values, _VALUES_PER_SLICE // (max_value_length + 8) + 1):
        encoded_values += map(msgspec.Raw, map(msgspec.msgpack.encode, batch))
    return encoded_values
