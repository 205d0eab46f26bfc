import mmap
import os

import numpy as np

from bodega.client.models.file_pool import ModelFilePool


def write_version(pool, data):
    """Return a trainer's array of a file with `data`, and the file's previous contents."""
    file = pool.acquire_file()
    previous_data = os.pread(file.descriptor, len(data), 0)
    os.pwrite(file.descriptor, data, 0)
    return np.ndarray(len(data), np.uint8, file.create_mapping(mmap.ACCESS_COPY)), previous_data


def test_a_file_is_reused_only_after_its_last_view_is_deleted(tmp_path):
    pool = ModelFilePool(tmp_path)
    view = write_version(pool, b"11")[0][1:]
    second_array, previous_data = write_version(pool, b"22")
    assert (bytes(view), previous_data) == (b"1", b"")
    del view
    assert write_version(pool, b"33")[1] == b"11"
    assert bytes(second_array) == b"22"


def test_a_file_that_a_forked_child_may_map_is_not_reused(tmp_path):
    pool = ModelFilePool(tmp_path)
    array, _ = write_version(pool, b"11")
    if not (pid := os.fork()):
        os._exit(0)
    os.waitpid(pid, 0)
    del array
    assert write_version(pool, b"22")[1] == b""
