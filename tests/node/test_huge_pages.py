import asyncio
import mmap
import sys

import numpy as np
import pytest

from bodega.node import huge_pages
from bodega.node.huge_pages import HUGE_PAGE_BYTES

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="it reads /proc")


def create_half_filled_mapping():
    """Return an array of four aligned ranges, of which the first two are resident."""
    mapping = mmap.mmap(-1, 5 * HUGE_PAGE_BYTES, flags=mmap.MAP_PRIVATE)
    values = np.frombuffer(mapping, np.uint8)
    values = values[-values.ctypes.data % HUGE_PAGE_BYTES :][: 4 * HUGE_PAGE_BYTES]
    values[: 2 * HUGE_PAGE_BYTES] = 7
    return values


def test_unused_memory_is_not_selected(monkeypatch):
    monkeypatch.setattr(huge_pages, "_MAX_PAGE_COUNT", 2**20)
    values = create_half_filled_mapping()
    addresses = huge_pages.list_resident_ranges()
    is_selected = [values.ctypes.data + index * HUGE_PAGE_BYTES in addresses for index in range(4)]
    assert is_selected == [True, True, False, False]


def test_moved_memory_keeps_its_content_and_unmapped_ranges_are_ignored(monkeypatch):
    values = create_half_filled_mapping()
    monkeypatch.setattr(huge_pages, "_START_DELAY_SECONDS", 0.0)
    monkeypatch.setattr(huge_pages, "list_resident_ranges", lambda: [0, values.ctypes.data])
    asyncio.run(huge_pages.move_heap_to_huge_pages())
    assert (values[: 2 * HUGE_PAGE_BYTES] == 7).all()
