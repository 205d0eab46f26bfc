"""What the dashboard asks a shard about the records that ended sessions have freed."""

import msgspec

from bodega.protocol.request import OPERATORS
from bodega.protocol.shard_messages import ShardRequest


class TakeoverCounts(msgspec.Struct, array_like=True):
    freed_count: int = 0
    claimed_count: int = 0  # Of those, the ones that are claimed or done now. Estimated from a sample.


class CountTakeovers(ShardRequest[dict[int, TakeoverCounts]]):
    """Count the tags that each of these expired sessions freed, if it freed any and the shard still knows."""

    roles = OPERATORS
    session_ids: list[int]
