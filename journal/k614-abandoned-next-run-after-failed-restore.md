# K614: a repeated restore asked for an abandoned next run

Found by a model testing the fixes of restores.

**Symptom.** After a restore had failed on a full volume, its repetition needed `--trust-backup-members`.

**Cause.** A successor counted as abandoned only while the ledger was not suspended, and a failed restore leaves it suspended.

**Fix.** None; the bug is open. Run `exclusions allow` before the repetition.

**Failed attempt.** 64dfa307 also counted a successor as abandoned if a backup recorded that resumption. A model testing that fix found that a refused `exclusions allow` leaves such a record, because it writes the backups one by one before the ledger changes. A restore then ignored a next run that was in use, and a member that was revoked there trained. The attempt was reverted: such a record may only make a restore stricter.

**Cost.** None.

**Tests.** `test_restore_after_a_killed_one_needs_no_abandoned_next_run` is an expected failure, as is the run without a backup in `tests/cluster/test_known_backup_bugs.py`. `test_restore_needs_the_next_run_after_a_refused_resumption` covers the regression.
