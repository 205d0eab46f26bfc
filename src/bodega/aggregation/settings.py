"""Tunables of the aggregator ([settings.aggregator])."""

import msgspec


class AggregatorSettings(msgspec.Struct, frozen=True):
    # A version comes sooner if somebody waits for it, or if enough updates have gathered.
    min_publication_interval_seconds: float = 0.25
    max_version_update_count: int = 32_768
    takeover_seconds: float = 2.0  # Another aggregator takes over work that is overdue by this long.
