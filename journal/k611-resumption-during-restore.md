# K611: a stopped run was resumed during its restore, unnoticed

Found by a model testing the fixes of restores.

**Symptom.** The old run was started and resumed while the restore ran. The restore succeeded, and lacked the exclusions since then.

**Cause.** The final check covered only suspensions by a request, not those by a marker.

**Fix.** A run that was stopped at the start of a restore or a next run must still be stopped at its end, with the same last entry in each of the ledger's logs.

**Failed attempts.** The first fix checked that the run was still suspended. That missed a resumption followed by another command's suspension, and at first refused a run with empty node directories. The change log cannot replace it: it omits suspensions by a marker, and merges equal consecutive entries.

**Cost.** The stored ledger is read three times more. A start without a resumption fails the command too, and its repetition then reads the serving run. A start that follows the first check fails the command after the directory is written.

**Tests.** `test_restore_fails_if_the_stopped_run_is_started_and_resumed`, `test_restore_fails_if_the_stopped_run_is_resumed_and_suspended_again` and `test_restore_accepts_a_previous_run_with_empty_node_directories`.
