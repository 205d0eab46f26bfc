# K573: the next run of an unfinalized run was not recorded

Found by a model testing the operator's commands.

**Symptom.** After `init --previous-run` of a serving run of 0.4.0, a revocation in the old directory succeeded, and the member trained in the next run.

**Cause.** Below cluster version 5 the ledger answers but records nothing. `suspend_directory` took any answer for a suspension.

**Fix.** Such a run is treated like one whose ledger does not answer: the directory records the successor, and the command warns.

**Cost.** Another copy of the old directory has no such record.

**Tests.** `test_next_run_of_an_unfinalized_serving_run_is_recorded`.
