# K10: the runbook called an empty start safe

**Found by** a model comparing the documents. The runbook said that starting a dead node empty is safe, and `docs/consensus.md`
that it can lose entries.

**Cause.** Both were right in part. With a second replica empty too, the two copied the third, which may lag. That lost
committed entries without `--accept-data-loss`.

**Fix.** An empty majority now waits like a damaged one; `status` names it, and `force-recovery` ends the wait. The runbook
says to bring the disk back, and when an empty start loses nothing. An empty disk beside an old image looks like an empty disk
beside a reboot, so that loss is documented and not detected.

**Tests.** `test_empty_majority_recovers_from_a_lagging_replica_only_by_the_override` in `tests/raft/test_restart_rules.py`, and
`test_majority_that_starts_empty_needs_the_override` in `tests/cluster/test_restores.py`.

**Cost.** A group that is restored from one disk of three needs the override.
