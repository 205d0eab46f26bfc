# K511: a restore trusted a rolled-back cluster

Found by a model testing restores after a rollback of the servers' disks.

**Symptom.** `restore` dropped exclusions, even those of the chosen restore point, and later revocations, without a confirmation.

**Cause.** A ledger that answered counted as current. A backup copied only the cluster's exclusions, and a restore read only the newest point's.

**Fix.** A ledger that lacks the newest point's history mark does not count as read, whether it serves or is stopped. Each backup adds the previous point's unlifted exclusions, as it does with revocations, and warns if the cluster lacks them. A restore also merges the chosen point's, for backups of release 0.5.0. No other fix was tried.

**Further evidence.** A model reviewing that fix noted that it missed a newer image, and one shard's rollback. Two more comparisons cover what is known elsewhere:

- Until a reboot, the high-water marks of a stopped cluster on this host show a commit that every log lacks. `up` used them, but `restore`, `init --previous-run` and `audit` did not: the audit runs on a copy, which has no marks, and so passed. All three now call `list_rolled_back_groups`.
- Shards that lack an unlifted exclusion of the newest restore point do not count as read, also after a further backup.

The directory's revocations and quotas are merged into the result, so they are not lost. They prove no rollback, because a command may write them while the ledger is down.

**Limit.** What remains is K3. Take two histories: in one, an image is made after the last restore point, a member excludes a record, and the image is put back after a reboot. In the other, the host only reboots.
The disks, the directory, the backup and the memory are equal in both, since an exclusion passes through none but the servers. A restore must succeed in the second, and so does in the first.
After `force-recovery` the marks are gone too, but there the operator has confirmed the loss.

**Cost.** Each backup reads the previous point's exclusions, 16 bytes each. A stopped cluster's logs are read up to two more times.

**Tests.** `test_rolled_back_cluster_is_not_trusted_and_its_backups_keep_the_exclusions`, and `tests/cluster/test_rolled_back_runs.py`.
