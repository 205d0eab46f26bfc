# Index: reads that miss the page cache

This is the index by itself. [index-at-size.md](index-at-size.md) replaced the page touching and the failover described here.

## Problem

A cached hit has a budget of 250 ns, so it cannot afford a system call or a thread. An uncached hit takes over 100 µs,
so it must not happen on the event loop. The lookup has to tell the two apart for less than either costs.

## Telling them apart

Runs are mapped. `mincore` on every bucket cost 670-850 ns per hit, three times the lookup. `preadv2(RWF_NOWAIT)` is also
one system call per hit, and was not tried. Counting major faults afterwards is free, but a cold batch of 10,000 would already have
stalled the loop for a second.

Chosen: test one bucket in 64, and after a miss every bucket, until 8,192 in a row are cached. Whatever the miss rate, about
64 faults happen on the loop before the switch. A stride of 32 cost 25-28 ns per hit, and 64 costs 12-13. If a batch's whole
sample misses, the rest is not tested: 3.55 to 3.0-3.4 µs per cold lookup, which is close to the noise.

A worker thread queues all missing pages with `MADV_WILLNEED` and then touches them, so the queue is as deep as the batch.

A flush may finish while a lookup waits. So the lookup then searches the runs that it has not seen, and reads the memtable
last, in the step in which it returns.

## Page cache or direct reads

At 1 billion tags with a quarter hits, a lookup cost 3.6-4.3 µs, or 13-15 µs per read. The profile had the `madvise` path
(page allocation, insertion, submission) first, then page faults, then `mincore`. Bare batches of `O_DIRECT` reads through Linux AIO cost 4.7-5.4 µs
each, and reading 1.5 KB in place of 4 KB saved only a tenth. That promised a factor of two to three.

Built as `IndexSettings.direct_reads`, and alternated with the default:

| CPU µs per lookup | Page cache | Direct |
|---|---|---|
| 1 billion, four batches in flight, three pairs | 3.03, 3.36, 3.02 | 2.45, 2.42, 2.45 |
| 1 billion, one batch | 3.51 | 2.17 |
| 100 million, one batch and four | 2.40, 2.36 | 1.48, 1.73 |
| 10 million, one batch and four | 2.03, 2.48 | 2.16, 2.17 |

The gain is about a quarter, less than promised. Over half of the submission time is in the block layer, including waits
for a free request, and the filter probe and bucket check remain. Direct reads also never warm the cache, so an index that fits
in RAM would stay cold after a failover, and they need support from the file system. The switch is therefore off by default.

## The target is missed

Half the throughput of an empty index allows a cold lookup about as much CPU as the rest of a record, 1 to 1.5 µs. The floor
from the kernel alone is 0.29 reads times 4.7 µs, or 1.4 µs, and this disk's 80,000 reads per second allow 270,000 lookups per
second whatever the CPU does. An exact answer for a present tag needs a read. What would help is fewer uniform hits: real
duplicates are skewed and the popular ones stay cached, whereas the benchmark draws them uniformly, the worst case.

The benchmark caps the cache by evicting its own files after each budget of reads, not with a memory cgroup. That needs no
privileges, but it leaves out the cost of reclaim, which direct reads would not pay.

## Failover

Loading 1.3 GB of filter before serving would take seconds. Lookups instead read unloaded lines from the file, so serving
starts after 25-67 ms at 1 billion tags, but slowly: 9,000 to 30,000 lookups in the first second, because each tag reads a line per
run. Loading took 5.5, 5.6, 6.8 and 12.9 s with nothing cached, while lookups saturated the same disk and core. Evicting the
loaded lines from the page cache did not shorten it (5.5 against 5.6 s); it stays because it halves the memory. Followers evict only
buckets, so their lines are normally still cached at a failover; that case was not measured.
