# K663: one full disk made `up` time out

**Found by** a model testing earlier fixes. With one of three servers' node directories full, `up --detach` waited until its timeout and exited with 1, while members trained. It delivered neither revocations nor quotas.

**Cause.** A registry with a full disk responds but never catches up. [K570](k570-failed-disk-blocks-up.md)'s probe writes nothing, so it finds no failure.

**Fix.** `up` treats a local process that is not ready and reports `is_disk_full` like one with a failed disk: it warns and does not wait, if the others suffice.

**Test.** `test_start_does_not_wait_for_a_minority_whose_disks_are_full` edits the observed status, since a full volume needs root. The original case, on a full ext4 volume, passes too.

**K761.** A model testing the fix found that `up` succeeded while the disks of all key nodes were full, although no member could tag. Such a service counts as ready, so its disk was not checked. `up` now counts it as failed (`tests/cluster/test_start_with_full_key_nodes.py`).
