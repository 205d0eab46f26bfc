"""Recognizes numbers that the `datasets` library has changed, in rows that no longer have their schema.

Its Json feature reads 0.7 as 0.7000000000000001, and a float32 column gives 3.8 as 3.799999952316284.
See journal/k585-dataset-behind-a-wrapper.md.
"""

import re
import sys
from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np

from bodega.client.sources.identity import STRUCTURE_PREFIX

_LONG_FRACTION = re.compile(rb"\.\d{8}")  # Every changed number has one.
# With a longer original, too many computed values would look like changed ones.
_MAX_JSON_DIGITS = 9
_MAX_FLOAT32_DIGITS = 5


def may_have_changed_number(identity: bytes) -> bool:
    return (
        identity.startswith(STRUCTURE_PREFIX)
        and "datasets" in sys.modules
        and bool(_LONG_FRACTION.search(identity))
    )


def iter_changed_numbers(value: Any) -> Iterator[tuple[float, float]]:
    """Yield each such number within `value`, with its probable original."""
    if isinstance(value, Mapping | list | tuple):
        for item in value.values() if isinstance(value, Mapping) else value:
            yield from iter_changed_numbers(item)
    elif type(value) is float and abs(value) < 1e38:  # A `numpy.float64` is the member's own cast.
        parse_json = sys.modules["pandas"].io.json.ujson_loads  # `datasets` imports and uses it.
        original = float(f"{value:.{_MAX_JSON_DIGITS}g}")
        if original != value and parse_json(repr(original)) == value:
            yield value, original
        original = float(f"{value:.{_MAX_FLOAT32_DIGITS}g}")
        if original != value and float(np.float32(original)) == value:
            yield value, original
