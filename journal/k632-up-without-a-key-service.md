# K632: `up` succeeded without any key service

**Found by** a model testing [K570](k570-failed-disk-blocks-up.md)'s fix, which caused it. With failed disks on both key nodes, or on the only aggregator, `up --detach` said that the cluster serves.

**Cause.** Only the Raft groups had to keep enough processes.

**Fix.** Each role must also keep one. The first version counted a process whose node directory was lost as remaining; it now counts as failed.
Counting only ready processes would block `audit`, which starts no key service.

**Tests.** `test_start_fails_if_the_disks_of_all_processes_of_a_role_have_failed` and `test_start_fails_if_one_key_node_is_lost_and_the_disk_of_the_other_has_failed`.
