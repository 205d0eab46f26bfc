# K610: a restore trusted a cluster whose `up` had reported a rollback

Found by a model testing the fixes of restores.

**Symptom.** The processes ran without serving. `restore --previous-run` asked nothing, and a revoked member trained.

**Cause.** The high-water marks were compared only for a stopped cluster, but the files also stand in for a running one that does not answer.

**Fix.** They are compared whenever the files stand in for the servers. The marks are read before the logs, which may grow meanwhile.

**Cost.** None.

**Tests.** `test_rollback_is_reported_while_the_processes_run_without_serving`.
