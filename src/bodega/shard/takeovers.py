"""Estimates for the dashboard how many of the recently freed tags have been claimed again."""

import collections
import itertools
from collections.abc import Awaitable, Callable, Sequence

import numpy as np

from bodega.protocol.shard_messages import TagState
from bodega.protocol.tags import TAG_BYTES, decode_tags
from bodega.protocol.takeover_messages import TakeoverCounts

_SAMPLE_TAG_COUNT = 256  # Of one request, since a done tag may cost a disk read. Each session gets one more.
_MAX_SESSION_COUNT = 1024


async def count_takeovers(
    freed_sessions: Sequence[tuple[int, bytes]], lookup_states: Callable[[bytes], Awaitable[bytes]]
) -> dict[int, TakeoverCounts]:
    """`freed_sessions` has the member number and the freed tags of each ended session."""
    freed_sessions = freed_sessions[-_MAX_SESSION_COUNT:]
    sample_count = 1 + _SAMPLE_TAG_COUNT // max(1, len(freed_sessions))
    samples = []
    for _, data in freed_sessions:
        tags = decode_tags(data)
        samples.append(tags[np.linspace(0, len(tags), min(len(tags), sample_count), False, dtype=np.intp)])
    states = iter(await lookup_states(b"".join(sample.tobytes() for sample in samples)) if samples else b"")
    totals: dict[int, TakeoverCounts] = collections.defaultdict(TakeoverCounts)
    for (member_number, data), sample in zip(freed_sessions, samples, strict=True):
        claimed_count = sum(state != TagState.UNCLAIMED for state in itertools.islice(states, len(sample)))
        totals[member_number].freed_count += (freed_count := len(data) // TAG_BYTES)
        totals[member_number].claimed_count += round(freed_count * claimed_count / len(sample))
    return dict(totals)
