# K603: a read-only directory with an expired certificate reported lost machines

Found by a model testing the operator's commands.

**Symptom.** `status` called the cluster not serving, and offered `node replace` for every machine.

**Cause.** The directory discarded a renewed certificate that it could not save, and connected with the expired one.

**Fix.** It keeps the renewed certificate in memory.

**Cost.** None.

**Tests.** `test_expired_certificate_is_renewed_in_memory`.
