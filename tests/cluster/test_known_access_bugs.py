"""Open bugs of the next run; see docs/known-bugs.md."""

import pytest

from bodega.cluster.directory import ClusterDirectory
from tests.cluster.test_next_run_settings import edit_settings, read_node_configs


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K474: only nodes on this host are read")
def test_next_run_keeps_a_setting_that_was_edited_on_another_machine(create_cluster, monkeypatch):
    previous_run = create_cluster(node_count=1, tag_scheme="shared-key")
    edit_settings(previous_run.get_node_directory("server-1"), settings := {"ledger": {"tick_seconds": 0.3}})
    monkeypatch.setattr(ClusterDirectory, "list_local_processes", lambda _: [])
    next_run = create_cluster(previous_run_path=previous_run.path)
    assert settings in [config.settings for config in read_node_configs(next_run).values()]
