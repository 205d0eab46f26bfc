# K730: `restore --await-exclusions` waited for a revoked member

**Found by** a model testing the operator's tools. A member excluded 10 records and was revoked before the last backup. The restored run waited for it.
Only `exclusions lift` ended the wait, and the 10 records were then trained.

**Cause.** The restore marked every permitted member as awaited.

**Fix.** A member that the newest restore point lists as revoked is not awaited, and keeps its exclusions. The restore names it in a warning, because a run that had not applied the revocation may have accepted more.
It is still awaited if that point's exclusions are damaged, or if the old run was waiting for it.

**Open.** A member that is revoked after that point may have later exclusions, so the run waits for it, and only a lift ends the wait. The restore warns of each such member that it knows.
Ending the wait without a lift needs a new operator request that commits `FinishExclusionCommand`. That was not attempted.

**Tests.** `test_restore_does_not_await_a_member_that_the_backup_lists_as_revoked`, and the expected failure `test_wait_for_a_member_that_is_revoked_after_the_restore_can_end_without_a_lift`.
