"""Tunables of the aggregator ([settings.aggregator])."""

import msgspec


class AggregatorSettings(msgspec.Struct, frozen=True):
    # Between the versions of a `sum` run, unless somebody waits for one.
    min_publication_interval_seconds: float = 0.25
    # Of the process. With 0, the aggregators of a machine share a sixth of its memory, or two thirds if it
    # runs no registry, and each has at least 2 GiB.
    memory_bytes: int = 0
    max_version_update_count: int = 32_768
    takeover_seconds: float = 2.0  # Another aggregator takes over work that is overdue by this long.
