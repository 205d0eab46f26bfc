import numpy as np
import pytest

from bodega.client.models import buffer_pool
from bodega.client.models.buffer_pool import BufferPool


def acquire_array(pool, byte_count=1000):
    return np.frombuffer(pool.acquire_buffer(byte_count), np.uint8)


@pytest.mark.parametrize(
    "create_view", [lambda array: array[10:][::2], lambda array: array.view(np.int32), memoryview]
)
def test_a_buffer_is_reused_only_after_its_last_view_is_deleted(create_view):
    pool = BufferPool(1)
    array = acquire_array(pool)
    address, view = array.ctypes.data, create_view(array)
    del array
    other = acquire_array(pool)
    assert not np.shares_memory(other, view)
    del view
    assert len(pool._idle_buffers) == 1
    assert acquire_array(pool).ctypes.data == address


def test_an_idle_buffer_of_another_size_is_not_returned():
    pool = BufferPool(1)
    assert [len(pool.acquire_buffer(byte_count)) for byte_count in (10, 20, 5)] == [10, 20, 5]


@pytest.mark.parametrize(("byte_count", "expected_count"), [(1000, 2), (1001, 0)])
def test_the_idle_memory_is_bounded(monkeypatch, byte_count, expected_count):
    monkeypatch.setattr(buffer_pool, "_MAX_IDLE_BYTES", 2000)
    pool = BufferPool(2)
    arrays = [acquire_array(pool, byte_count) for _ in range(3)]
    arrays.clear()
    assert len(pool._idle_buffers) == expected_count
