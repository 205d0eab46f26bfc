# K511: a restore trusted a rolled-back cluster

Found by a model testing restores after a rollback of the servers' disks.

**Symptom.** `restore` dropped exclusions, even those of the chosen restore point, and later revocations, without a confirmation.

**Cause.** A ledger that answered counted as current. A backup copied only the cluster's exclusions, and a restore read only the newest point's.

**Fix.** A ledger that lacks the newest point's history mark does not count as read, whether it serves or is stopped. Each backup adds the previous point's unlifted exclusions, as it does with revocations, and warns if the cluster lacks them. A restore also merges the chosen point's, for backups of release 0.5.0. No other fix was tried.

**Limit.** A rollback to a copy that is newer than the last restore point, or one of a shard alone, leaves no trace that a restore could find. The operator confirms that loss in `force-recovery`.

**Cost.** Each backup reads the previous point's exclusions, 16 bytes each.

**Test.** `test_rolled_back_cluster_is_not_trusted_and_its_backups_keep_the_exclusions`.
