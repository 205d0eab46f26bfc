# K150: the ledger's digest failed with an internal error during a snapshot

**Found by** a model testing the suspicion that handlers outlive a snapshot. Its test replaces a replica's state at each of the first suspensions of six requests.
Five ended with an answer or a retryable error. The ledger's digest raised `sqlite3.ProgrammingError: Cannot operate on a closed database`.

**Cause.** The registry made only `OSError` and `CorruptionError` from a closed state machine retryable.

**Fix.** It does so for SQLite's errors too.

**Test.** `test_handler_that_outlives_a_snapshot_neither_crashes_nor_starts_a_repair`.

**Cost.** None.
