# K615: `exclusions allow` refuses a backup that was read-only during the restore

Found by a model testing the fixes of restores.

**Symptom.** It needed `--ignore-unavailable-backups`, then and at every later resumption.

**Cause.** It looks for the restore's record, which could not be written.

**Fix.** Partial. A recorded resumption now stands for that record, so the option is needed once, and the refusal names this cause. Accepting any backup that is named would bring back K541, because nothing shows which one was the source. That needs the source's location in the ledger, which was not tried.

**Cost.** None.

**Tests.** `test_unrecorded_restore_needs_only_one_confirmation`, and an expected failure in `test_known_backup_bugs.py`.
