# K405: a large acceptance stopped every registry

Found by a model testing the servers under stress.

**How it showed.** A custom client sent one range per record, for 30,000 and then 500,000 records. Each leader of the shard exited
with "exceeds MAX_COMMAND_BYTES", at every start.

**Cause.** The ledger added an event of any size to a batch below 512 KiB, and the shard appended that batch to its buffer and
proposed all as one entry. The ranges of one update take up to 4,000,000 bytes, and an entry at most 4 MiB.

**Fix.** Events share a batch or an entry only up to `MAX_COMBINED_EVENT_BYTES`. The ledger ends a batch before a larger event,
and the shard proposes its buffer first. One event always fits, by `MAX_UPDATE_RECORDS`, so no valid update is refused.
Neither log's format or replay changes. The ledger's leader and the shard's leader both need the fix.

**Failed attempts.** None. **Cost.** One more read and log entry for such an update.

**Tests.** `tests/shard/test_large_events.py`.
