# K91: the runbook for a lost update deadlocked, and `node replace` hung

**Found by** a model testing the operator's tools. After two servers were destroyed, `node remove` waited for the lost update, and
`model skip-lost-updates` waited for the stores to leave. Separately, `node replace` on a stopped cluster waited for a day.

**Cause.** `skip-lost-updates` required an answer from stores that the operator had already given up. `node replace` started only the
empty node, which had no peer to copy from.

**Fix.** `skip-lost-updates` does not wait for stores that are being removed; it still needs `--accept-data-loss`. If the ledger has no leader,
`node replace` starts every node on this host. A refusal would have been another deadlock, since `up` fails while a node cannot start.

**Tests.** `test_update_on_stores_that_are_being_removed_can_be_skipped` in `tests/simulation/test_store_topology.py`, and
`test_commands_on_a_cluster_with_stopped_nodes` in `tests/cluster/test_node_guards.py`.

**Cost.** None.
