# K458: a revocation during a restore was lost

Found by a model testing backups.

**Symptom.** `member revoke` succeeded while `restore` wrote its data, and the restored run admitted the member.

**Cause.** The restore read the roster first, and recorded its run last. `init --previous-run` recorded nothing.

**Fix.** Both commands suspend the old run before they read it (`Handover`). A revoking command checks for a suspension after its change, so either the change is read or the command fails.

**Rejected.** Recording the new run's id first. The ledger cannot remove an id, so each failed or killed restore would have needed a confirmation in the next one.

**Cost.** One more request per revocation. After a killed restore, revocations need `--this-run-only` until `exclusions allow`. A ledger below cluster version 5 cannot be suspended.

**Test.** `test_revocation_during_a_restore_is_reported_and_a_failed_restore_changes_nothing`.

A member's `replace-key` in a suspended run also reported success, while the successor accepted the old key. The ledger now revokes the key and then answers with an error that advises `bodega refresh`. It does so only if the request changed something, because `refresh` repeats that request (`test_key_replacement_in_a_suspended_run_is_reported`).

## K542: two overlapping restores

A model testing restores cancelled one restore after a second had succeeded. The first ended the ledger's single suspension, and the old run accepted exclusions that the new run then trained.

A failed command now keeps the suspension if a successor has been recorded since it began. A command checks its suspension before it completes its directory, and fails if that has ended. This costs two more reads of the old ledger's state.
If one fails just as the other completes, either suspends the run again, but an exclusion can be accepted between those few requests. A suspension that ends and is set again by a third command goes unnoticed. Closing both needs an owner in the ledger, and so a new cluster version.

The test is `test_restore_fails_if_its_suspension_ends_and_keeps_that_of_a_concurrent_restore` in `tests/cluster/test_replaced_runs.py`.
