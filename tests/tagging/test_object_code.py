"""The cache of compiled kernels, and the choice of target."""

import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from bodega.protocol.errors import InputError
from bodega.tagging.kernel import object_code
from bodega.tagging.kernel.object_code import get_cache_path, load_object_code
from bodega.tagging.kernel.targets import AVX2, PORTABLE, TARGET_VARIABLE, choose_target


@pytest.fixture
def compilations(tmp_path, monkeypatch):
    def record_compilation(target):
        targets.append(target)
        return target.name.encode() * 100

    targets = []
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    monkeypatch.setattr(object_code, "compile_object_code", record_compilation)
    return targets


def test_concurrent_starts_compile_once(compilations):
    def load_after_barrier(_):
        barrier.wait(60)
        return load_object_code(AVX2)

    barrier = threading.Barrier(8)
    with ThreadPoolExecutor(8) as executor:
        assert set(executor.map(load_after_barrier, range(8))) == {b"avx2" * 100}
    assert compilations == [AVX2]


@pytest.mark.parametrize(
    "damage",
    [
        lambda data: b"",
        lambda data: data[:-1],
        lambda data: data + b"x",
        lambda data: data[:50] + b"\0" + data[51:],
        lambda data: get_cache_path(PORTABLE).read_bytes(),
    ],
)
def test_damaged_file_is_replaced(compilations, damage):
    for target in (PORTABLE, AVX2):
        load_object_code(target)
    get_cache_path(AVX2).write_bytes(damage(get_cache_path(AVX2).read_bytes()))
    assert [load_object_code(AVX2) for _ in range(2)] == [b"avx2" * 100] * 2
    assert compilations == [PORTABLE, AVX2, AVX2]


@pytest.mark.parametrize("is_directory", [False, True])
def test_file_that_others_can_write_or_replace_is_not_loaded(compilations, caplog, is_directory):
    load_object_code(AVX2)
    path = get_cache_path(AVX2)
    (path.parent if is_directory else path).chmod(0o777)
    assert load_object_code(AVX2) == b"avx2" * 100
    assert compilations == [AVX2, AVX2]
    assert "another user can write" in caplog.text


def test_kernel_loads_without_a_usable_cache_directory(compilations, tmp_path, caplog):
    (tmp_path / "bodega").touch()
    assert load_object_code(AVX2) == b"avx2" * 100
    assert "XDG_CACHE_HOME" in caplog.text


def test_another_generator_or_compiler_has_another_file(tmp_path, monkeypatch):
    paths = {get_cache_path(AVX2)}
    monkeypatch.setattr(object_code.llvm, "llvm_version_info", (1, 0, 0))
    paths.add(get_cache_path(AVX2))
    monkeypatch.setattr(object_code, "__file__", str(tmp_path / "object_code.py"))
    for source in ("a", "b"):
        (tmp_path / "field.py").write_text(source)
        paths.add(get_cache_path(AVX2))
    assert len(paths) == 4


def test_unsupported_target_is_refused(monkeypatch):
    monkeypatch.setenv(TARGET_VARIABLE, "avx9")
    with pytest.raises(InputError, match=r"'avx9', but this CPU supports only .*portable"):
        choose_target()


_LOAD_IN_FRAGMENTED_ADDRESS_SPACE = """
import mmap
from bodega.tagging.kernel.library import Kernel, choose_target, load_object_code

target = choose_target()
object_code = load_object_code(target)
# Fill each gap that could hold the code, and leave gaps for its constants more than 2 GiB from new mappings.
fillers = [mmap.mmap(-1, 2**15, mmap.MAP_PRIVATE, prot=0) for _ in range(8192)]
reservation = mmap.mmap(-1, 2**32, mmap.MAP_PRIVATE, prot=0)
padding = [mmap.mmap(-1, 2**15, mmap.MAP_PRIVATE, prot=0) for _ in range(128)]  # Of its alignment.
del fillers[-64::2]
Kernel(target, object_code)
"""


def test_kernel_loads_when_free_address_ranges_are_far_apart():
    subprocess.run([sys.executable, "-c", _LOAD_IN_FRAGMENTED_ADDRESS_SPACE], check=True, timeout=60)
