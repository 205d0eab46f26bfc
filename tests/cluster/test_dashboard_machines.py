"""The dashboard of a cluster whose nodes are all outside the operator's directory."""

import contextlib
import subprocess

from bodega.node.supervisor import terminate_node_processes
from tests.cluster.commands import BODEGA_COMMAND, run_command, train_texts
from tests.cluster.dashboard_process import get_activity, get_member_totals, run_dashboard, wait_for_snapshot

TEXTS = [f"record {number}" for number in range(300)]


def list_ready_nodes(snapshot):
    return {process["node"] for process in snapshot["status"]["processes"] if process["is_ready"]}


def get_ledger_node(snapshot):
    return next(p["node"] for p in snapshot["status"]["processes"] if "ledger" in p["leader_of"])


def has_current_data(snapshot):
    is_current = snapshot["curves"] and snapshot["stale_curves_time"] is None
    return is_current and get_activity(snapshot).get("state") == "finished"


def has_no_majority(snapshot):
    return all(
        len(group["applied_indexes"]) == 1 and not group["leader"] for group in snapshot["status"]["groups"]
    )


def test_figures_survive_the_loss_of_one_machine_and_are_unknown_without_a_majority(create_cluster, tmp_path):
    cluster = create_cluster(tag_scheme="shared-key", node_count=3, shard_count=1)
    directories = {path.name: path.rename(tmp_path / path.name) for path in cluster.list_node_directories()}
    supervisors = {}

    def stop_node(node):
        supervisors[node].terminate()
        supervisors.pop(node).wait()

    with contextlib.ExitStack() as resources:
        resources.callback(terminate_node_processes, directories.values())
        for node, directory in directories.items():
            supervisors[node] = resources.enter_context(
                subprocess.Popen([*BODEGA_COMMAND, "serve", directory])
            )
            resources.callback(supervisors[node].kill)
        run_command("status", cluster.path, "--wait-until-healthy", 120)
        train_texts(cluster, "library", TEXTS)
        _, url = resources.enter_context(run_dashboard(cluster))

        for _ in range(2):
            snapshot = wait_for_snapshot(
                url,
                lambda snapshot: (
                    has_current_data(snapshot) and list_ready_nodes(snapshot) == set(supervisors)
                ),
            )
            assert snapshot["progress"]["registered_tag_count"] == len(TEXTS)
            assert snapshot["curves"]["training"][-1]["record_count"] == len(TEXTS)
            assert get_member_totals(snapshot) == {"library": ("disconnected", len(TEXTS))}
            stop_node(get_ledger_node(snapshot))

        last_snapshot = wait_for_snapshot(url, has_no_majority)
        assert last_snapshot["stale_curves_time"]
        assert last_snapshot["curves"] == snapshot["curves"]
        assert last_snapshot["progress"]["activity"] is None
        assert get_member_totals(last_snapshot) == {"library": ("unknown", None)}
