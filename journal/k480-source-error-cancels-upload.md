# K480: a malformed record cancelled the upload of a trained task

**Found by** a model testing the client on a slow link. The cancelled submission's error also replaced the one with the file and line.

**Cause.** `wait_for_work` raised the source's error before it waited for the submissions, which then had only `close_timeout_seconds`.

**Fix.** It waits for them first, as it does after an exhausted key quota.

**Second cause.** After a stop, a member on a slow link took its own queued registrations for an outage, and gave up its upload. A stop now cancels registration, claims and watching, and suspends tagging,
so only a failure of the ledger or of the stores counts as an outage (`test_a_stopped_command_finishes_a_slow_submission_beside_unanswered_registrations`).

**Tests.** `tests/client/test_source_errors.py`. Its first version passed without the fix, because its outage ended within that timeout.

**Cost.** During an outage, the error is reported only once the submission has its verdict or the client is stopped.
