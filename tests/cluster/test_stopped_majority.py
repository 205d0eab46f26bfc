"""A stopped cluster counts as read only if its ledger can elect a leader."""

import shutil

from bodega.node.layout import get_group_directory
from bodega.protocol.topology import LEDGER_GROUP, ProcessRole
from tests.cluster.commands import run_command
from tests.cluster.test_operators import read_refusal


def test_ledger_replica_of_a_non_voter_does_not_count(create_cluster, tmp_path, shorten_outage_timeouts):
    cluster = create_cluster(node_count=4, shard_count=1, registry_process_count=1, tag_scheme="shared-key")
    topology = cluster.read_topology()
    voters = topology.replicas[LEDGER_GROUP]
    (spare,) = set(topology.get_process_names(ProcessRole.REGISTRY)) - set(voters)
    paths = [
        get_group_directory(cluster.get_node_directory(topology.processes[name].node), name, LEDGER_GROUP)
        for name in (*voters, spare)
    ]
    shutil.move(paths[0], paths[3])
    shutil.rmtree(paths[1])
    command = ["init", tmp_path / "next", "--previous-run", cluster.path]
    assert "elects no leader" in read_refusal(*command)
    assert cluster.is_stopped()
    run_command(*command, "--trust-members-file")
