# K125: `audit` of a running cluster passed with corrupted logs

A model testing the operator's tools overwrote 16 bytes in each replica of the ledger's log. The audit passed, and after the next restart the ledger never served again.

**Cause.** A replica's digest covers its state machine. Nothing read the log's files again after the start.

**Fix.** With each digest, the replica verifies its log's metadata and every frame. The usual repair, which moves the data aside and copies the peers', would have ended a run whose three logs
are damaged, although every process still had the whole state in memory. So the replica saves a checkpoint, writes the entries after it to a new segment, and makes that its whole log.
The audit reports the damage. Only if an entry after the checkpoint is neither cached nor readable does the usual repair start.

**Tests.** `test_running_replicas_rewrite_their_damaged_logs`, `test_a_running_replicas_log_is_checked`.

**Cost.** An audit reads each retained log once more; meanwhile that replica neither compacts nor sends evicted entries. A rewrite drops the replica's messages for three syncs, and a follower that lags then needs a snapshot.
