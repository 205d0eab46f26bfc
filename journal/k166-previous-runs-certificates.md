# K166: the previous run's server certificates were valid in the next

A model testing the operator's tools suspected this of a removed machine's gateway certificate. A test showed it for node certificates too: the next run's ledger answered a caller with the previous run's.

**Cause.** The next run keeps the authority and starts with no removed nodes. The run was only in a node's server name, which its callers check, and nothing checked a caller's.

**Fix.** In a run that has a predecessor, each server certificate has the run in its subject's `dnQualifier`, and every process refuses a server without it. Carrying the removed names over was rejected: an old
`cluster.toml` lacks some, and a new machines file may reuse one. `node install-certificate` refuses another run's file.

**Tests.** `tests/cluster/test_next_run_access.py`. **Cost.** None measured; one comparison per connection.

**Limit.** A run that release 0.3.0 created has certificates without the qualifier, so it is not checked.
