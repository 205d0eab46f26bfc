# K632: `up` succeeded without any key service

**Found by** a model testing [K570](k570-failed-disk-blocks-up.md)'s fix, which caused it. With failed disks on both key nodes, or on the only aggregator, `up --detach` said that the cluster serves.

**Cause.** Only the Raft groups had to keep enough processes.

**Fix.** Each role must also keep one.

**Test.** `test_start_fails_if_the_disks_of_all_processes_of_a_role_have_failed`.

**What remains.** A process whose node directory is lost counts as remaining. The expected failure is `test_start_fails_if_one_key_node_is_lost_and_the_disk_of_the_other_has_failed`.
