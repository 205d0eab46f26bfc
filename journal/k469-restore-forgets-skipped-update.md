# K469: a restore forgot a skipped update

Found by a model testing backups.

**Symptom.** `model skip-lost-updates` ran while a backup waited for the stalled aggregator. The restored run attested that its model contained the skipped records.

**Cause.** The cut copies the ledger's state before the model version is published, so it lacked the skip.

**Fix.** The restore adds each update that the backup lists as lost. That list is read after the publication. Changing the cut instead would not have repaired existing backups. No cost was measured.

**Test.** `test_restore_keeps_an_update_that_was_skipped_after_the_cut`.
