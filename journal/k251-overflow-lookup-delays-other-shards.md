# K251: one shard's overflow lookup delayed the other shards' takeovers

**Found by** a model reading the client, and reproduced in the simulator, not on real processes. Each request for shard 0's overflow filter, or each lookup there, took 4 s. After 30 s, the client had claimed none of five records that were freed on shard 1.

**Cause.** The lookup of [K83](k83-late-takeover.md) held the lock of all shards' searches during its calls.

**Fix.** It holds the lock only while it reads the queue. It downloads the filter before, and looks up the matching records afterwards.

**Still open.** Lookups run one shard at a time, so a slow one delays the overflowed tags of the next (strict xfail: `test_slow_overflow_lookup_delays_no_other_overflowed_shard`).
Concurrent lookups were not tried: on a slow link, their pages would share the bandwidth and miss the timeout of 5 s. If over 524,288 records match a filter, the excess is looked up under the lock, which bounds the memory.

**Test.** `test_slow_overflow_lookup_delays_no_takeover_of_listed_tags`.

**Cost.** A lookup keeps up to 12 MiB more of pending entries.
