# K615: `exclusions allow` refuses a backup that was read-only during the restore

Found by a model testing the fixes of restores.

**Symptom.** It needed `--ignore-unavailable-backups`, then and at every later resumption.

**Cause.** It looks for the restore's record, which could not be written.

**Fix.** None; the bug is open, and the refusal names this cause. Accepting any backup that is named would bring back K541, because nothing shows which one was the source. That needs the source's location in the ledger, which was not tried.

**Failed attempt.** In 64dfa307 a recorded resumption stood for the restore's record, so the option was needed once. A model testing that fix found that a refused `exclusions allow` leaves such a record. The next one then skipped the source backup, and a run that was restored from it trained excluded records. The attempt was reverted.

**Cost.** None.

**Tests.** `test_unrecorded_restore_needs_only_one_confirmation` and a test in `test_known_backup_bugs.py` are expected failures. `test_resumption_needs_the_source_backup_after_a_refused_resumption` covers the regression.
