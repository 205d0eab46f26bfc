# K458: a revocation during a restore was lost

Found by a model testing backups.

**Symptom.** `member revoke` succeeded while `restore` wrote its data, and the restored run admitted the member.

**Cause.** The restore read the roster first, and recorded its run last. `init --previous-run` recorded nothing.

**Fix.** Both commands suspend the old run before they read it (`Handover`). A revoking command checks for a suspension after its change, so either the change is read or the command fails.

**Rejected.** Recording the new run's id first. The ledger cannot remove an id, so each failed or killed restore would have needed a confirmation in the next one.

**Cost.** One more request per revocation. After a killed restore, revocations need `--this-run-only` until `exclusions allow`. A ledger below cluster version 5 cannot be suspended.

**Test.** `test_revocation_during_a_restore_is_reported_and_a_failed_restore_changes_nothing`.

A member's `replace-key` in a suspended run also reported success, while the successor accepted the old key. The ledger now revokes the key and then answers with an error that advises `bodega refresh`. It does so only if the request changed something, because `refresh` repeats that request (`test_key_replacement_in_a_suspended_run_is_reported`).
