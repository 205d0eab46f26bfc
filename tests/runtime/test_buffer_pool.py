import numpy as np
import pytest

from bodega.runtime.buffer_pool import ALIGNMENT_BYTES, BufferPool


def get_address(buffer):
    return np.frombuffer(buffer, np.uint8).ctypes.data


@pytest.mark.parametrize("byte_count", [1, 2**17, 2**20 + 5000, 2**22 + 1])
def test_buffers_are_aligned_and_writable(byte_count):
    buffer = BufferPool().allocate_buffer(byte_count)
    assert (len(buffer), buffer.readonly, get_address(buffer) % ALIGNMENT_BYTES) == (byte_count, False, 0)


def test_buffer_is_reused_only_after_its_last_view_is_deleted():
    pool = BufferPool()
    buffer = pool.allocate_buffer(2**20)
    address = get_address(buffer)
    derived_array = np.frombuffer(buffer.toreadonly()[8:], np.float32)[2:]
    del buffer
    second_buffer = pool.allocate_buffer(2**20)
    assert get_address(second_buffer) != address
    del derived_array
    assert get_address(pool.allocate_buffer(2**20)) == address
