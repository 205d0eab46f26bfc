# K573: the next run of an unfinalized run was not recorded

Found by a model testing the operator's commands.

**Symptom.** After `init --previous-run` of a serving run of 0.4.0, a revocation in the old directory succeeded, and the member trained in the next run.

**Cause.** Below cluster version 5 the ledger answers but records nothing. `suspend_directory` took any answer for a suspension.

**Fix.** The directory records the successor, and the command warns.

**Regression.** The first fix also wrote markers. A model testing that fix found that they suspended the run at its next start, even after `upgrade --finalize` and `exclusions allow`, because a ledger reads them only when it opens. A serving, unfinalized run now gets no marker.

**Cost.** Another copy of the old directory has no such record.

**Tests.** `test_next_run_of_an_unfinalized_serving_run_is_recorded`. `test_resumed_run_that_was_unfinalized_stays_resumed_after_a_restart` covers the regression.
