# K15: a cold copy never served after replicas had moved

**Found by** models testing the core and the operator's tools. After a healing or a `node add`, a restore of every `data/` left groups without a leader.

**Cause.** `run/*.control` and `cluster.toml` kept the later topology. Registries did not open the restored replicas that it had moved
away, and no process accepted the ledger's lower version.

**Fix.** A registry runs every replica on its disk, and deletes one only on the word of the group's leader (`node/surplus_replicas.py`).
The restored ledger commits its topology again until its version is above the lost one (`node/topology_restore.py`), unless the lost topology's voters
may still have the later history. `status` names that wait, and `force-recovery` ends it.

Resetting each process to the lower version was considered. Any process, member or file that missed the reset would spread the
lost topology again. The first version also brought back the copy's addresses, where no process listened any more; the test of stored data showed that.
And it undid the replacement of key nodes and aggregators, which a model reviewing the fix found. Only nodes with data go back now.

The same review found that a copy never served if one of its servers had been removed since, because its certificate was refused. An old disk must not be able to admit
such a node. So `up` lets the ledger recover without it, if a majority of the copy remains, and the ledger admits it again.

It found two faults in the fix itself. A voter that was still opening its log counted as empty, so an old image could expel the intact servers. And servers added since the
copy were removed at once, although a restored leader may just have promoted them; now they retire like any other.

**Tests.** `test_every_process_follows_a_ledger_that_was_restored_on_all_servers` in `tests/simulation/test_old_topologies.py`, and `tests/cluster/test_restores.py`.

**Cost.** One log entry per lost version. A moved replica is deleted after one more round trip, and a removed node, which may ask for nothing, keeps its last replicas on its disk.

A model that followed the runbook on several machines found that `bodega up`, which admits a removed server again, refused to run there. It now does that step without starting anything (`test_up_on_several_machines_only_finishes_a_restore`).

A copy whose servers had all been removed since still could not start: only a ledger admits servers, and the current voters were empty. Once every one of them reports an empty log,
`force-recovery` now adds the returned servers to the operator's topology and `up` offers it to the processes; the restored ledger then replaces it like any lost topology.
That needs `--accept-data-loss`, because unmounted volumes look empty too (`test_restore_of_a_copy_whose_servers_were_all_removed_needs_the_override`).

A model testing that found that the added servers' gateways sometimes stayed, so those servers never counted as removed, and a later copy of them could not be restored. `up` and the ledger's leader both merge the lost topology,
and the second merge took the added servers' retiring registries for restored ones. It now gives the first one's result (`test_repeated_merge_of_a_lost_topology_keeps_no_gateway_of_an_added_server`).
