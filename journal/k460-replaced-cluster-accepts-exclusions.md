# K460: a replaced cluster accepted exclusions again

Found by a model testing exclusions.

**Symptom.** The old cluster reported exclusions that the restored run lacked: after a named operator's `member add --may-exclude`, while `bodega up` started it, or if nobody had been permitted at the restore.

**Cause.** `member add` sent the request of `exclusions allow`, which ends a suspension. A stopped cluster's suspension was in the operator's directory, and `up` delivered it last. A run without a permitted member was not suspended.

**Fix.** A new member's quota is sent with `is_initial`. Every replaced run is suspended. A stopped one gets a file in each node directory, which the ledger's leader commits before it serves. The ledger records the successor's id with it, so the file need not be deleted when `exclusions allow` ends the suspension. It uses existing log entries. No other fix was tried.

**Cost.** A ledger replica lists its node directory when it opens. Servers of release 0.5.0 ignore the file ([K577](k577-suspension-under-0-5-0.md)).

**Tests.** `test_adding_an_excluder_does_not_resume_exclusions` and `test_stopped_run_is_suspended_before_it_serves_until_the_operator_resumes_it`.
