"""A lease that is edited while a node is upgraded, with peers and a member of release 0.4.0."""

import asyncio
import json

import pytest

from bodega.cluster.health.status import observe_cluster
from tests.cluster.commands import check_model, get_status, run_command, wait_until
from tests.cluster.test_edited_files import edit_lease, run_refused_serve
from tests.upgrade.mixed_cluster import CURRENT_PYTHON, MixedCluster
from tests.upgrade.test_rolling_upgrade import PREVIOUS_PYTHON

pytestmark = pytest.mark.skipif(not PREVIOUS_PYTHON, reason="`make test-upgrade` installs release 0.4.0")


def test_the_edit_is_refused_and_the_settings_command_replaces_it(tmp_path):
    def wait_for_updates(count):
        target_count = wait_until(lambda: get_status(mixed.cluster).accepted_update_count) + count
        wait_until(lambda: (get_status(mixed.cluster).accepted_update_count or 0) >= target_count)

    def wait_for_problem(text):
        wait_until(lambda: text in str(get_status(mixed.cluster).problems))

    options = ["--tag-scheme", "shared-key", "--registry-processes", 1, "--shards", 1]
    with MixedCluster(tmp_path, PREVIOUS_PYTHON, *options) as mixed:
        for node in mixed.nodes:
            mixed.start_node(node, PREVIOUS_PYTHON)
        mixed.add_member("member", map(str, range(100_000)))
        mixed.wait_until_healthy()
        assert "--lease-seconds 30\n" in run_command("settings", mixed.path).stdout
        assert (
            "finalize"
            in run_command("settings", mixed.path, "--lease-seconds", 9, expected_exit_code=2).stderr
        )
        mixed.stop_node("server-1")  # No session has existed yet, so only a gateway knows the lease.
        directory = mixed.cluster.get_node_directory("server-1")
        paths = [directory / "node.toml", directory / "gateway.toml", mixed.cluster.config_path]
        for lease_seconds in (15.0, 29.0, 31.0):
            with edit_lease(*paths, lease_seconds=lease_seconds):
                assert f"manifest.lease_seconds={lease_seconds}" in run_refused_serve(directory)
        directory.symlink_to(directory.rename(tmp_path / "machine"))  # It cannot read cluster.toml there.
        member = mixed.start_training("member", PREVIOUS_PYTHON, "--records-per-update", 2)
        wait_for_updates(100)
        config_texts = {path: path.read_text() for path in paths}
        for path, text in config_texts.items():
            path.write_text(text.replace("progress_timeout_seconds = ", "progress_timeout_seconds = 1"))
        mixed.start_node("server-1", CURRENT_PYTHON)
        wait_for_problem("cluster.toml has manifest.progress_timeout_seconds=13600.0, but a gateway")
        paths[2].write_text(config_texts[paths[2]])
        wait_for_problem("registry-1 has manifest.progress_timeout_seconds=1")
        mixed.stop_node("server-1")
        for path, text in config_texts.items():
            path.write_text(text)
        mixed.start_node("server-1", CURRENT_PYTHON)
        mixed.wait_until_healthy()
        with edit_lease(paths[1], lease_seconds=5.0):
            mixed.stop_node("server-1")
            mixed.start_node("server-1", PREVIOUS_PYTHON)
            wait_for_problem("server-1-gateway has manifest.lease_seconds=5.0")
        mixed.replace_release("server-1", PREVIOUS_PYTHON)
        for node in mixed.nodes:
            mixed.replace_release(node, CURRENT_PYTHON)

        run_command("upgrade", mixed.path, "--finalize")
        for lease_seconds in (1, 90):
            result = run_command("settings", mixed.path, "--lease-seconds", lease_seconds, "--json")
            assert json.loads(result.stdout)["lease_seconds"] == lease_seconds
            wait_for_updates(100)
        assert member.poll() is None
        assert mixed.wait_until_healthy()["timed_out_session_count"] == 0


def test_a_server_that_goes_back_with_an_edit_is_reported_and_does_not_lead(tmp_path):
    def find_leader_node():
        leader = asyncio.run(observe_cluster(mixed.cluster)).poll.find_leader("ledger")
        return leader and topology.processes[leader.process_name].node

    options = ["--tag-scheme", "shared-key", "--registry-processes", 1, "--shards", 1]
    with MixedCluster(tmp_path, PREVIOUS_PYTHON, *options) as mixed:
        mixed.add_member("member", texts := list(map(str, range(1000))))
        for node in mixed.nodes:
            mixed.start_node(node, CURRENT_PYTHON)
        mixed.wait_until_healthy()
        topology = mixed.cluster.read_topology()
        preferred_node = topology.processes[topology.replicas["ledger"][0]].node
        mixed.stop_node(preferred_node)
        with edit_lease(*mixed.cluster.get_node_directory(preferred_node).glob("*.toml"), lease_seconds=90.0):
            mixed.start_node(preferred_node, PREVIOUS_PYTHON)
            wait_until(
                lambda: len(asyncio.run(observe_cluster(mixed.cluster)).poll.get_replicas("ledger")) == 3
            )
            member = mixed.start_training("member", PREVIOUS_PYTHON, "--delay-seconds-per-record", 0.01)
            while member.poll() is None:
                assert find_leader_node() != preferred_node
            check_model(mixed.cluster, texts)
            wait_until(lambda: "lease_seconds=90.0" in str(get_status(mixed.cluster).problems), 30)
