"""Fixtures for the tests of the operator's commands."""

import pytest

from tests.cluster.commands import run_command


@pytest.fixture
def add_holder(tmp_path):
    def run_add_command(kind, source_path, name, *options):
        path = tmp_path / f"{name}-{len(list(tmp_path.iterdir()))}.toml"
        run_command(kind, "add", source_path, name, *options, "--output", path)
        return path

    return run_add_command
