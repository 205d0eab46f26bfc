# K458: a revocation during a restore was lost

Found by a model testing backups.

**Symptom.** `member revoke` succeeded while `restore` wrote its data, and the restored run admitted the member.

**Cause.** The restore read the roster first, and recorded its run last. `init --previous-run` recorded nothing.

**Fix.** Both commands suspend the old run before they read it (`Handover`). A revoking command checks for a suspension after its change, so either the change is read or the command fails.

**Rejected.** Recording the new run's id first. The ledger cannot remove an id, so each failed or killed restore would have needed a confirmation in the next one.

**Cost.** One more request per revocation. After a killed restore, revocations need `--this-run-only` until `exclusions allow`. A ledger below cluster version 5 cannot be suspended.

**Test.** `test_revocation_during_a_restore_is_reported_and_a_failed_restore_keeps_the_suspension`.

A member's `replace-key` in a suspended run also reported success, while the successor accepted the old key. The ledger now revokes the key and then answers with an error that advises `bodega refresh`. It does so only if the request changed something, because `refresh` repeats that request (`test_key_replacement_in_a_suspended_run_is_reported`).

## K542: two overlapping restores

A model testing restores cancelled one restore after a second had succeeded. The first ended the ledger's single suspension, and the old run accepted exclusions that the new run then trained.

At first a failed command kept the suspension only if a successor had been recorded since it began. If one failed just as the other completed, an exclusion could still be accepted between their requests.

**Fix.** A command never ends a ledger's suspension; a failed one says that it leaves it. It still deletes its own marker files, on which no other command relies.
A restore looks for possible losses once before it suspends a ledger. So a refusal does not stop the live run's exclusions, and the confirmed repetition finds the state that the refusal described.
A command fails if its suspension has ended, or if the change log has a later one, which shows that it had ended meanwhile.

**Rejected.** An owner of the suspension in the ledger needs a new cluster version.

**Cost.** After a failure such as a full disk, the operator repeats the command or runs `exclusions allow`. A restore without `--trust-backup-members` reads a serving run twice. Both commands read the change log three times.

**Tests.** `test_revocation_during_a_restore_*`, `test_restore_fails_if_its_suspension_ends_*` and `test_refused_restore_suspends_no_run` in `tests/cluster/test_replaced_runs.py`.

## A killed restore left a successor that did not exist

A model reviewing restores suspected this, and a test reproduced it. The marker in a stopped run's node directories named the new run before that existed, so after the old run's next start every restore asked for it.
The marker now has a `pending_` id until the command completes. It suspends the run, and counts as no successor (`test_killed_restore_of_a_stopped_run_*`).
