"""The operator's documented backup is enough to replace a node."""

import shutil

from bodega.node.supervisor import terminate_pids
from tests.cluster.commands import check_model, get_pids, run_command, train_texts


def test_an_aggregator_is_replaced_without_the_initial_model(start_new_cluster):
    cluster = start_new_cluster(node_count=1, tag_scheme="shared-key")
    terminate_pids([get_pids(cluster)["aggregator"]])
    shutil.rmtree(cluster.get_node_directory("aggregator"))
    (cluster.path / "initial-model.safetensors").unlink()
    run_command("node", "replace", cluster.path, "aggregator")
    train_texts(cluster, "library", ["record"])
    check_model(cluster, ["record"])
