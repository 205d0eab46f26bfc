"""Marks tests that need a program from a system package."""

import os
import shutil

import pytest


def require_program(name):
    """Skip the test where the program is missing. In CI it fails instead."""
    return pytest.mark.skipif(
        not shutil.which(name) and os.environ.get("CI") != "true", reason=f"needs {name}"
    )
