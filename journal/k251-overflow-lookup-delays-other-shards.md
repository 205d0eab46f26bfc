# K251: one shard's overflow lookup delayed the other shards' takeovers

**Found by** a model reading the client, and reproduced in the simulator, not on real processes. Each request for shard 0's overflow filter, or each lookup there, took 4 s. After 30 s, the client had claimed none of five records that were freed on shard 1.

**Cause.** The lookup of [K83](k83-late-takeover.md) held the lock of all shards' searches during its calls.

**First fix.** It held the lock only while it read the queue. But lookups ran one shard at a time, so a slow one still delayed the overflowed tags of the next.

**Fix.** Each shard's lookup is a task of its own (`client/pipeline/overflow_lookups.py`). Entries [no longer move](takeover-index.md), so reading a queue needs no lock against searches. Only one step of a scan runs at a time,
which bounds the memory, and no call is made meanwhile. Matching records wait in a queue that spills.

Concurrent downloads share a slow link, so all shards together have at most 16 pages in flight, which take 8 s at 1 Mbit/s (computed). The timeout is 10 s. Each running lookup holds a filter of 4 MiB, so at most 16 run:
only 16 slow shards that have all overflowed can delay another.

**Tests.** `test_slow_overflow_lookup_delays_no_takeover_of_listed_tags`, `test_slow_overflow_lookup_delays_no_other_overflowed_shard`.
