# K613: a restore that refused an argument left the run suspended

Found by a model testing the fixes of restores.

**Symptom.** `--revoke ""`, or a directory that cannot be created, failed after the suspension.

**Cause.** Both were first used after it.

**Fix.** Both are checked before it.

**Cost.** None.

**Tests.** `test_restore_that_refuses_an_argument_suspends_no_run`.
