"""How many updates a model version waits for (journal/version-cadence.md)."""

import math

from bodega.protocol.model.weights import MAX_CONCURRENT_SHARE

VERSIONS_PER_TASK_DURATION = 16
MAX_VERSION_DELAY_SECONDS = 120.0  # After an acceptance, in case that the running tasks take hours.


def count_updates_per_version(running_task_count: int) -> int:
    """With shares above MAX_CONCURRENT_SHARE, each member waits for a version with its own update anyway."""
    min_count = 1 if running_task_count * MAX_CONCURRENT_SHARE < 1 else 2
    return max(min_count, math.ceil(running_task_count / VERSIONS_PER_TASK_DURATION))
