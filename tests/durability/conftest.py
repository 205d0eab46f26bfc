import tempfile
from pathlib import Path

import pytest

from tests.durability.power_loss import PowerLossSweep


@pytest.fixture
def sweep():
    """In memory, because a test makes hundreds of copies."""
    with tempfile.TemporaryDirectory(prefix="bodega-", dir="/dev/shm") as directory:
        yield PowerLossSweep(Path(directory))
