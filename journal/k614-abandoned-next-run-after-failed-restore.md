# K614: a repeated restore asked for an abandoned next run

Found by a model testing the fixes of restores.

**Symptom.** After a restore had failed on a full volume, its repetition needed `--trust-backup-members`.

**Cause.** A successor counted as abandoned only while the ledger was not suspended, and a failed restore leaves it suspended.

**Fix.** It also counts as abandoned if a backup records that resumption. A run that had no backup at its resumption still needs `exclusions allow` before the repetition.

**Cost.** None.

**Tests.** `test_restore_after_a_killed_one_needs_no_abandoned_next_run`. The run without a backup is an expected failure in `tests/cluster/test_known_backup_bugs.py`.
