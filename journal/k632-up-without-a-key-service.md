# K632: `up` succeeded without any key service

**Found by** a model testing [K570](k570-failed-disk-blocks-up.md)'s fix, which caused it. With failed disks on both key nodes, or on the only aggregator, `up --detach` said that the cluster serves.

**Cause.** Only the Raft groups had to keep enough processes.

**Fix.** Each role must also keep one. The first version counted a process whose node directory was lost as remaining; it now counts as failed.
Counting only ready processes would block `audit`, which starts no key service.

**Regression.** A model testing that fix found that one failed server disk made `up --detach` stop the intact servers, if both key nodes ran from other directories of this host.
A process without a node directory now counts as failed only while it does not respond, and only in the wait for readiness.
So with one key node lost and the other's disk failed, `up` fails at its timeout instead of at once, and the other processes keep running.

**Tests.** `test_cluster_with_moved_key_nodes_starts_without_a_failed_server_disk`, `test_start_fails_if_the_disks_of_all_processes_of_a_role_have_failed` and `test_start_fails_if_one_key_node_is_lost_and_the_disk_of_the_other_has_failed`.
