import pytest

from bodega import InputError
from bodega.node.supervisor import compile_kernels


def test_unwritable_kernel_cache_names_the_remedy(monkeypatch):
    monkeypatch.setenv("NUMBA_CACHE_LOCATOR_CLASSES", "UserProvidedCacheLocator")
    monkeypatch.setenv("NUMBA_CACHE_DIR", "/dev/null/cache")
    with pytest.raises(InputError, match="set NUMBA_CACHE_DIR"):
        compile_kernels()
