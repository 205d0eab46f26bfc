# K733, K734: two commands did not report that they missed their target

**Found by** a model testing the operator's tools.

| Bug | Symptom | Fix | Test |
|---|---|---|---|
| K733 | `restore --revoke-operator` accepted a misspelled name silently, so the intended key stayed valid. | It warns, as `--revoke` does, and lists the known operators. It cannot refuse, since an operator may have been added after the backup. | `test_restore_reports_unknown_names_to_revoke` |
| K734 | `exclusions lift` in a replaced run did not say that the new run keeps the exclusions. | It prints that. The exit code stays 0, since the records remain excluded. | `test_lift_in_a_replaced_run_reports_that_it_misses_the_new_run` |
