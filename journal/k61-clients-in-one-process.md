# K61: Clients in one process each spent the quota

Found by a model testing the sources. Three clients in threads made 602,000 OPRF evaluations for 200,000 records.

**Cause.** `lockf` locks belong to the process.

**Fix.** Chunks are locked with open file description locks. A forked child closes its copy, so that a dead client's locks are
still released.

**Tests** (in `tests/sources` unless a path is given).
`test_peer_keys.py::test_concurrent_clients_of_one_process_tag_each_record_once`.

**Cost.** None on Linux, which the client requires.
