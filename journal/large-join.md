# One large join

**Problem.** A member with 30 million tags had not registered them after 140 s on [nine separate machines](third-target.md#after-the-first-fixes). That benchmark gave its client all tags as one array, which was one cause.
But with chunks the client would still have missed the goal, which is twice what the join's reads need.

**Cause.** The client kept 8 requests of 16,384 tags in flight. Between sites a request needs a round trip for its credit, one for itself and one for its commit, which we estimate at 180 ms in all. That allows 0.7 million tags/s, or 70 s for 50 million.
Their 17 million reads take nine disks 20 s at 100,000 a second each. Any wait for a sweep or for the scheduler lowers the rate in proportion, while the other servers are idle.

| Option | Verdict |
|---|---|
| A fixed limit of 64 | On the first day 4,000 members would keep 256,000 calls waiting, and each gets progress frames. |
| 64 unless a server reports a queue | A failover, or one wait for a sweep, would return a lone joiner to 8 for the 30 s for which that is remembered. |
| **As many as were answered in the last 2 s, from 8 to 64** | Chosen. It grows while a request takes under 2 s. All members together then add at most 2 s of the servers' work to the queues, and in a crowd nobody gets 8 answers in that time. |

`python benchmarks/large_join.py --preload 100000000`, with 36 shards. Three servers and the client shared four cores of a busy host, and each row is one run:

| Tags | Added latency | Calls in flight | Seconds | Million tags/s after the start | Limited by |
|---|---|---|---|---|---|
| 10 million | 180 ms | 8 | 18.6 | 0.57 | The calls in flight |
| 20 million | 180 ms | Up to 36 | 18.0 | 1.35 | The cores: 45 CPU-s |
| The same, and a server is killed after 5 s | 180 ms | Up to 36 | 22.2 | 1.07 | The same |

The join of 20 million then ran three times in turn with the fixed limit, on six cores of a 32-core machine whose other cores and disk served an outage benchmark. It took 12.0, 14.1 and 10.1 s, against 34.1 and 34.8 s.
The first run with the fixed limit, which also wrote the index, gave no figure within its 100 s. On that machine only 1.2 GB were swept, against 16 GB above, probably because more of the index stayed in the page cache.

A shard still gets one call at a time, so a cluster of 12 shards allows about a million tags/s at that latency.
