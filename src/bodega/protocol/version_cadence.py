"""How many updates a model version waits for (journal/version-cadence.md)."""

import math

from bodega.protocol.weights import MAX_CONCURRENT_SHARE

VERSIONS_PER_TASK_DURATION = 16
MAX_VERSION_DELAY_SECONDS = 120.0  # After an acceptance, in case that the running tasks take hours.
UPDATES_PER_CHECKPOINT = 64  # Their uploads then have about as many bytes as the weights and the state.
# If the aggregators cannot cache the model, every version folds all updates since the checkpoint again.
UPDATES_PER_UNCACHED_CHECKPOINT = 6


def count_updates_per_version(running_task_count: int) -> int:
    """With shares above MAX_CONCURRENT_SHARE, each member waits for a version with its own update anyway."""
    min_count = 1 if running_task_count * MAX_CONCURRENT_SHARE < 1 else 2
    return max(min_count, math.ceil(running_task_count / VERSIONS_PER_TASK_DURATION))
