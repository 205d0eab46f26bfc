# Index: where the CPU time went

Figures are CPU ns per tag for `done` at 100 million tags (`experiments/index_cpu.py`), with each kernel and system call
timed separately. The machine was shared, and the same code varies by 30% between runs; pairs were run back to back.

The first version cost 132-147 per write on a follower, 75-85 per absent lookup and 419-475 per hit.

## Fresh memory was over half of a write

The expectation was that sorting and encoding would dominate. But `pwrite` took 88 of 147 ns, and `perf` put 29% of
all samples in the kernel's page zeroing. This virtual machine reports free pages to its host after two seconds, so the
first write to a page also faults in the host: about 2.5 ns per byte. Other machines will gain less from what follows.

| Change | Before | After |
|---|---|---|
| A follower drops synced and merged buckets from the page cache, so the same pages are used again: `pwrite` | 88 | 13 |
| The partition buffer is kept between flushes: radix pass | 18-21 | 7-8 |
| One hash table with control bytes, kept between flushes: insert | 28 | 17-21 |
| The same table: absent probe | 27-30 | 16-23 |

A follower's write fell from 147 to 55 in the next run, and measured 69-82 in the final ones. The eviction has a price:
a new leader starts with cold buckets, at 8 µs per hit until they are cached. At the target size they would be cold
anyway. Runs under 524,288 entries are never evicted, which also keeps simulations independent of the page cache.

The control bytes were meant to speed up absent probes. Their larger gain is that clearing the table touches 4 MB, not
100 MB, so it can happen on the event loop and one table can serve all flushes. That also removed the second probe
during a flush.

The partition buffer has since been removed, and followers write with `O_DIRECT` (journal/claim-path-roofline.md).

Rejected on paper: partitioning 8-byte references in place of 24-byte entries. Each tag would then cost a cache and TLB
miss in the gather.

## Prefetching in groups

A hit spent 272-303 ns in the bucket search. Variants on the same buckets, checksum only:

| Variant | ns per bucket |
|---|---|
| No prefetch | 499 |
| All lines of the bucket 2, 4 or 8 ahead | 190-201 |
| The same, plus the first and last line 16 ahead to load the TLB | 196 |
| Every second line | 347 |
| Real loads for a group of buckets, then use | 182-229 |
| Prefetch into L2 for a group of 64, then use | 130 |
| Prefetch for a group of 16, 64 or 256, then use | 135, 123, 131 |

The guess that TLB misses drop the prefetches was wrong. What helps is a loop of nothing but prefetches; presumably the
mispredicted loop exits of the checksum otherwise keep few misses in flight. With groups of 48, the search takes 129-154. The
filter probe showed no clear change (35 against 26-40), and hash inserts got slower (17-21 against 21-26), so the slots
keep a fixed prefetch distance.

Prefetching the next filter line on a match, which holds the end of the bucket, cut the filter pass of a hit from 77-95 to 34-47.

## Step size

Entries per call into a worker thread, as total cost of a follower's write: 32,768: 77; 65,536: 63; 131,072: 59;
262,144: 55-71. Encoding hardly changed (20-22), so L2 capacity is not its limit. 131,072 is the default.

## Stalls of the event loop

`benchmarks/index_latency.py` at commit 4c48f5f at 1 million tags per second first showed a p99 of 241 ms and a maximum of 337.

1. **Resize on the loop, 257 ms.** A thread takes the page faults of a larger table from a load of 0.625, but inserts
   reached the limit of 0.75 before it finished. The limit is now 0.95 while the thread runs. Maximum: 257 to 77 ms.
2. **A flush took half the core** while the load needed more than the other half. Flushes now sleep as long as each step
   took, as merges did. p99: 32 to 16 ms in one pair, but later runs ranged from 11 to 119 ms.
3. **407 major faults in one lookup**, found by logging `getrusage` around slow callbacks. This was a new bug: the filter
   loader evicted the lines that it had just copied, while lookups still read them from the file until the loop published the
   copy. It now evicts the lines of the step before. p99: 18-42 to 4.6-7.0 ms (the machine's load also fell, from 21 to 15).

What remains is 10-20 ms after a flush, to rehash the tags that arrived during it. A second table would avoid that for
another 100 MB per map; it was not built.

## Other bugs

- `if not 0 < value <= (limit := ...)` skips the assignment when `value` is 0, so the error message raised
  `UnboundLocalError`. The test of invalid values found it.
- Kernels read whole words, up to 8 bytes beyond a bucket. The residency test did not cover these bytes, so a bucket that
  ends at a page boundary could fault on the loop. Found by reading the code.
