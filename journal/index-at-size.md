# Index: a billion tags through the protocol

## Problem

The index had been measured only by itself. `benchmarks/size_cluster.py` at commit 4c48f5f preloads a real cluster, caps its page cache
and kills a node. Figures are for 1 billion tags in six shards, with a quarter of each claim drawn uniformly from them.
The disk was shared, and its limit varied from 77,000 to 174,000 reads per second, so each run measures it first.

`POSIX_FADV_DONTNEED` skips pages that a live server has mapped. The script calls `process_madvise(MADV_PAGEOUT)` first.

## Throughput is the disk's

| Change | Records/s | Share of the disk's limit | CPU-s per million | p99 at half load |
|---|---|---|---|---|
| Start: `MADV_WILLNEED` and page touches in a thread, search on the loop | 291 k | 63% | 9.1 | 251 ms |
| `POSIX_FADV_WILLNEED`, `pread` and the search all in the thread, four batches at most | 361 k | 79% | 7.3 | 170 ms |
| With claims evaluated in batches (two runs) | 362, 431 k | 99, 85% | 7.9, 5.6 | 28, 33 ms |
| Rejected: a sliding window of 32 reads (two runs) | 353, 371 k | 74, 67% | 7.1, 5.9 | 39, 73 ms |

The first two rows are single runs. In the profile, submitting reads takes 40% of the registries' CPU, and 17% is in
`blk_mq_get_tag`, which waits for one of the device's 256 requests. The window was meant to stay under 256. It gained
no CPU time and left the disk idle more often.

`direct_reads`, alternated three times with the default: 334-422 k against 286-351 k records per second, and 5.2-5.7
against 6.6-7.9 CPU-s per million. It stays off, because an index of up to a few times the RAM gains more from the cache.

Half of the empty-index rate needs 310,000 reads per second, two to four times this disk's limit, and 0.25 of the 0.27
reads per lookup are true hits. With 3% hits the rate was 1.37 million, 54% of the empty run before it. A better filter
could gain a tenth at most.

`pread` also turns a media error into `OSError`, where the page touch was a `SIGBUS`. Cached lookups still use the
mapping, because a system call costs three times the lookup.

## Failover stalled claims for 10 s

By itself, the index served its first lookup after 30 ms, which looked harmless. Under an open-loop load, every waiting
claim read one filter line per tag and run at random, and these reads starved the sequential filter loader.

| Change | Worst p99 of a second after the kill |
|---|---|
| Start | 10.5 s, and still 5.4 s in the seventh second |
| One lookup at a time reads unloaded lines (with the `pread` change) | 2.1-3.7 s, eight runs |
| A lookup waits for the filters if they are smaller than 32 KiB per line that it would read | 1.2-2.6 s, six runs |
| An empty index, where the election is all there is | 1.3-1.4 s |

A batch of 16,000 tags in three runs reads 48,000 pages, and the shard's whole filter has 60,000. The last change gains
less than the noise of one election: alternated, 2.2 and 2.6 s with it against 2.9 and 2.1 s without. A merge now loads
its output's filter before installing the run, so that it cannot cause the same stall; that was not measured.

## A cold leader with plenty of RAM

Followers evict what they write, which saves 75 ns per tag. Instead of giving that up, a new leader reads its buckets
back if they fit in half of the unused RAM. "Available" RAM would be the wrong test: it includes the page cache, so a
machine at the target size would replace one shard's pages with another's.

| At 1 million records per second | p99 after the election |
|---|---|
| No prefetch | 70-330 ms for 18 s, then 26-220 ms until the run ended at 40 s |
| Steps of 16 MiB with the kernel's readahead | 0.3-1.5 s for five seconds, then 33-83 ms; the stall grew to 2.3-3.2 s |
| Steps of 1 MiB without readahead, paced like a merge (chosen) | 50-330 ms for 20 to 30 s, then 18-68 ms |

Under load the gain is small. It is clear after a cold start: the peak was 467,000 records per second without the
prefetch and 1.5 to 2.7 million after it. At 100 million tags it made no difference.

## An outage of 40 s cost a whole snapshot

Lengthening the failover phase to 40 s raised the restart time from 1.5 to 21 s. A leader kept its log for a silent
follower for only 30 s, so the node copied all 18 GB of runs. At the target size, a reboot would copy 270 GB.
`follower_retention_ticks` is now 5 minutes, the time after which a dead node is replaced, and the same restart takes
2.3 s. The price is up to 5 minutes of log on the leader's disk, within `max_retained_log_bytes`.
[Longer outages](dense-machines.md) were covered later.

## The claim table

Growing a table to 4 million tags stalled the event loop for 296 to 418 ms, nearly all of it page faults. With the
allocation in a thread, as the memtable does it, the longest stall is 30 to 43 ms (three alternated runs).

## Left as it is

A leader's filters take 2.7 B per tag, and 4 B in runs under 67 million entries. A machine leads a third of its
replicas, so it stays under 2 B. Smaller filters would save RAM by spending reads, which are the limit.
