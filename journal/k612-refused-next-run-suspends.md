# K612: a refused `init --previous-run` left the serving run suspended

Found by a model testing the fixes of restores.

**Symptom.** `init` refused a key node that ran on this host. The run then refused exclusions.

**Cause.** That check was part of the import of the quota counts, after the suspension.

**Fix.** The import's checks also run before it.

**Cost.** None.

**Tests.** `test_next_run_that_refuses_a_running_key_node_suspends_no_run`.
