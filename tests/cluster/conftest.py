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


@pytest.fixture
def shorten_outage_timeouts(monkeypatch):
    """For a test in which a group of the cluster cannot serve."""
    monkeypatch.setattr("bodega.cluster.temporary_ledger.ELECTION_TIMEOUT_SECONDS", 5.0)
    monkeypatch.setattr("bodega.cluster.exclusions.snapshot.COMMAND_TIMEOUT_SECONDS", 2.0)
    monkeypatch.setattr("bodega.cluster.access.revocation.OUTAGE_TIMEOUT_SECONDS", 3.0)
