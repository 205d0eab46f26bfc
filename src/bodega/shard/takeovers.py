"""Estimates for the dashboard how many of the tags that a session freed have been claimed again."""

import itertools
from collections.abc import Awaitable, Callable

import numpy as np

from bodega.protocol.records.tags import TagArray, decode_tags
from bodega.protocol.records.takeover_messages import TakeoverCounts
from bodega.protocol.shard_messages import TagState
from bodega.shard.state import Session

_SAMPLE_TAG_COUNT = 32  # Of one session.
_LOOKUP_TAG_COUNT = (
    256  # Of one request, since a done tag may cost a disk read. Each session gets at least one.
)
_MAX_SESSION_COUNT = 1024


class TakeoverSamples:
    """Outlives the list of freed tags, since a member that joins later may take records over at any time."""

    def __init__(self) -> None:
        self._samples: dict[
            int, tuple[int, TagArray]
        ] = {}  # By session id, with the count of all freed tags.

    def record_expiries(self, sessions: dict[int, Session]) -> None:
        for session_id, session in sessions.items():
            if count := session.open_tag_count:
                sample_count = min(count, _SAMPLE_TAG_COUNT)
                indexes = np.arange(sample_count) * count // sample_count
                self._samples[session_id] = (
                    count,
                    decode_tags(session.select_open_tags()).take(indexes, axis=0),
                )
                if len(self._samples) > _MAX_SESSION_COUNT:
                    del self._samples[next(iter(self._samples))]

    async def count_takeovers(
        self, session_ids: list[int], lookup_states: Callable[[bytes], Awaitable[bytes]]
    ) -> dict[int, TakeoverCounts]:
        samples = {key: self._samples[key] for key in session_ids if key in self._samples}
        if not samples:
            return {}
        stride = -(-len(samples) * _SAMPLE_TAG_COUNT // _LOOKUP_TAG_COUNT)
        states = iter(await lookup_states(b"".join(tags[::stride].tobytes() for _, tags in samples.values())))
        counts = {}
        for session_id, (freed_count, tags) in samples.items():
            sample_count = len(tags[::stride])
            claimed_count = sum(
                state != TagState.UNCLAIMED for state in itertools.islice(states, sample_count)
            )
            counts[session_id] = TakeoverCounts(
                freed_count, round(freed_count * claimed_count / sample_count)
            )
        return counts
