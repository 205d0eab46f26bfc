"""Tunables of the aggregator ([settings.aggregator])."""

import msgspec


class AggregatorSettings(msgspec.Struct, frozen=True):
    # Between the versions of a `sum` run, unless somebody waits for one.
    min_publication_interval_seconds: float = 0.25
    max_version_update_count: int = 32_768
    takeover_seconds: float = 2.0  # Another aggregator takes over work that is overdue by this long.
