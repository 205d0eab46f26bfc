"""Chooses the bounded set of model versions whose weights the stores keep for `model export --version`."""

from typing import TypeAlias

from bodega.protocol.ledger_messages import ModelVersion
from bodega.protocol.limits import MIN_RETAINED_COUNT

RetainedModels: TypeAlias = tuple[tuple[int, int], ...]  # Of (version, last update number), oldest first.

MAX_RETAINED_COUNT = 64
MAX_RETAINED_BYTES = 2**30


def add_retained_model(
    retained: RetainedModels,
    model: ModelVersion,
    max_byte_count: int = MAX_RETAINED_BYTES,
    min_count: int = MIN_RETAINED_COUNT,
) -> RetainedModels:
    """Add the newest version, and evict the one that leaves the smallest gap for its age.

    So recent versions stay dense, and the gaps grow geometrically toward the first one, which stays. Of only
    two, the older one is the previous version, since the operator has the first as a file.
    """
    byte_count = max(1, sum(part.byte_count for part in model.slices))
    max_count = min(max(max_byte_count // byte_count, min_count), MAX_RETAINED_COUNT)
    retained = (*retained, (model.version, model.last_update_number))
    if max_count <= 2:
        return retained[-max_count:]
    while len(retained) > max_count:
        numbers = [number for _, number in retained]
        _, index = min(
            ((numbers[index + 1] - numbers[index - 1]) / max(1, numbers[-1] - numbers[index - 1]), index)
            for index in range(1, len(retained) - 1)
        )
        retained = retained[:index] + retained[index + 1 :]
    return retained
