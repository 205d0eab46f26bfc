import pytest

from bodega.tagging.kernel.library import load_kernel
from bodega.tagging.kernel.targets import TARGET_VARIABLE, TARGETS, list_supported_targets


@pytest.fixture(params=TARGETS, ids=lambda target: target.name)
def kernel(request, monkeypatch):
    """Makes the suites use each target in turn."""
    if request.param not in list_supported_targets():
        pytest.skip(f"this CPU cannot run {request.param.name}")
    monkeypatch.setenv(TARGET_VARIABLE, request.param.name)
    return load_kernel()
