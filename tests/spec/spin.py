"""Runs a model in spec/ through spin's exhaustive search."""

import shutil
import subprocess
from pathlib import Path

import pytest

SPEC_DIRECTORY = Path(__file__).parents[2] / "spec"

requires_spin = pytest.mark.skipif(
    not (shutil.which("spin") and shutil.which("cc")), reason="needs spin and cc"
)


def check_model(name, directory, defines=()):
    """Return the verifier's output, which has `errors: 0` if the model holds."""
    commands = [
        ["spin", *(f"-D{define}" for define in defines), "-a", SPEC_DIRECTORY / name],
        ["cc", "-O1", "-w", "-DSAFETY", "-o", "pan", "pan.c"],
        ["./pan", "-m100000"],
    ]
    for command in commands:
        output = subprocess.run(command, cwd=directory, capture_output=True, text=True, check=True).stdout
    assert "max search depth too small" not in output
    return output
