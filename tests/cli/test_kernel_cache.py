import asyncio

import pytest

from bodega import InputError
from bodega.cluster.launcher import launch_cluster


def test_unwritable_kernel_cache_names_the_remedy(monkeypatch, create_cluster):
    cluster = create_cluster(tag_scheme="shared-key", node_count=1)
    monkeypatch.setenv("NUMBA_CACHE_LOCATOR_CLASSES", "UserProvidedCacheLocator")
    monkeypatch.setenv("NUMBA_CACHE_DIR", "/dev/null/cache")
    with pytest.raises(InputError, match="set NUMBA_CACHE_DIR"):
        asyncio.run(launch_cluster(cluster))
