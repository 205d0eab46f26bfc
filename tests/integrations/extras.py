"""Skips tests whose optional dependency is missing. Under `make test-extras` they fail instead."""

import importlib.util
import os
from pathlib import Path

import pytest

REPOSITORY_PATH = Path(__file__).parents[2]


def require_modules(*names):
    missing_names = [name for name in names if importlib.util.find_spec(name) is None]
    if missing_names and "BODEGA_REQUIRE_EXTRAS" in os.environ:
        pytest.fail(f"{missing_names} are not installed")
    if missing_names:
        pytest.skip(f"needs {missing_names}; run `make test-extras`", allow_module_level=True)


def require_node_client():
    if "BODEGA_REQUIRE_EXTRAS" not in os.environ:
        pytest.skip(
            "needs Node.js and the example's packages; run `make test-extras`", allow_module_level=True
        )
