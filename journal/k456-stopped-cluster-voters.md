# K456: a stopped cluster was read from the wrong replicas

Found by a model testing restores after node moves and healing.

**Symptom.** After a stop during `node remove`, `restore --previous-run` lost the exclusions since the backup without a warning. A former voter's stale ledger let a restore readmit a revoked member.

**Cause.** Shards were read only from the topology's replicas, which during a move are learners with a part of the log. For the ledger, every intact replica counted towards the majority, voter or not.

**Fix.** Retiring replicas are read too. For shards and the ledger, `has_voter_majority` requires a majority of the voters in the newest intact log. No other fix was tried.

**Cost.** A restore reads the retiring replicas' files too.

**Tests.** `tests/cluster/test_stopped_majority.py`.
