"""Runs the scripts in this directory, each of which shows an open bug on real processes.

They take minutes, so only `make test-known-bugs` collects this file.
"""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

# The bug, its script, and whether the script shows it in every run.
CASES = []


class PromiseViolationError(Exception):
    """The script ran to its own check, which failed."""


@pytest.mark.timeout(900)
@pytest.mark.skipif(
    os.geteuid() != 0 or not all(map(shutil.which, ("unshare", "ip", "tc", "nft"))),
    reason="the cases need root, iproute2 and nftables for their namespaces",
)
@pytest.mark.parametrize(
    "script_name",
    [
        pytest.param(
            name, marks=pytest.mark.xfail(strict=is_strict, raises=PromiseViolationError, reason=bug_id)
        )
        for bug_id, name, is_strict in CASES
    ],
)
def test_promise_holds(script_name):
    script_path = Path(__file__).with_name(f"{script_name}.py")
    result = subprocess.run([sys.executable, script_path], capture_output=True, text=True)
    if violation := re.search("^BUG: (.*)", result.stdout, re.MULTILINE):
        raise PromiseViolationError(violation[1])
    assert result.returncode == 0, result.stdout + result.stderr
