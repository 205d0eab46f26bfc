"""The values of the REGISTRANTS index, and how the values of one tag combine.

A tag has at most one *first* registrant, whose value is below SHARED_VALUE, and a set of *later* ones, whose
values have LATER_FLAG. The tag has SHARED_VALUE alone, which means that its registrants are unknown, if it
has two different first registrants or over MAX_LATER_COUNT later ones. Below cluster version 6 every
registrant is added as a first one. The result depends neither on the order of the additions nor on when
runs are flushed and merged, so all replicas agree.
"""

from typing import Any

import numpy as np

from bodega.index.kernel import WordArray, compile_inner_kernel, compile_kernel

SHARED_VALUE = 2**16 - 1
LATER_FLAG = 2**16
SEVERAL_VALUE = LATER_FLAG  # What a lookup returns for a tag with later registrants.
MAX_LATER_COUNT = 255


@compile_inner_kernel
def combine_value(lookup_value: Any, value: Any) -> Any:
    """Return the lookup's result for a tag that also has `value`. Either argument may be 0."""
    value = min(value, np.uint64(SEVERAL_VALUE))
    smaller, larger = min(lookup_value, value), max(lookup_value, value)
    if smaller == 0 or smaller == larger or (larger == SEVERAL_VALUE and smaller != SHARED_VALUE):
        return larger
    return np.uint64(SHARED_VALUE)


@compile_kernel
def combine_lookups(values: WordArray, other_values: WordArray) -> None:
    """Add the results of a lookup in another source to `values`."""
    for index in range(len(values)):
        values[index] = combine_value(values[index], other_values[index])
