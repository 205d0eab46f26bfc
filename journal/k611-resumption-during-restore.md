# K611: a stopped run was resumed during its restore, unnoticed

Found by a model testing the fixes of restores.

**Symptom.** The old run was started and resumed while the restore ran. The restore succeeded, and lacked the exclusions since then.

**Cause.** The final check covered only suspensions by a request, not those by a marker.

**Fix.** It also asks the ledger, or reads the files, of each run that got markers.

**Regression.** A model testing that fix found that it refused every restore whose stopped `--previous-run` had empty node directories. Such a run gets no marker, so it appeared to be resumed. The check now covers only a run that got a marker.

**Cost.** The stored ledger is read twice more. As for a serving run, a resumption that follows the first check fails the command after the directory is written. A resumption followed by another command's suspension is noticed only for a run that served at the start.

**Tests.** `test_restore_fails_if_the_stopped_run_is_started_and_resumed`. The second suspension is an expected failure in `tests/cluster/test_known_backup_bugs.py`; the restored run lacks the exclusion between the two. `test_restore_accepts_a_previous_run_with_empty_node_directories` covers the regression.
