# K480: a malformed record cancelled the upload of a trained task

**Found by** a model testing the client on a slow link. The cancelled submission's error also replaced the one with the file and line.

**Cause.** `wait_for_work` raised the source's error before it waited for the submissions, which then had only `close_timeout_seconds`.

**Fix.** It waits for them first, as it does after an exhausted key quota.

**Still open.** After a stop, a member on a slow link takes its own queued registrations for an outage, and gives up its upload.

**Tests.** `tests/client/test_source_errors.py`. Its first version passed without the fix, because its outage ended within that timeout.

**Cost.** During an outage, the error is reported only once the submission has its verdict or the client is stopped.
