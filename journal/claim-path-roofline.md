# The claim path against its roofline

Goal: at most 1.5 server CPU-s per million records, and 2.8 million records/s on six cores. The first run of `bodega bench` gave 1.77
and 2.98 million. Current figures are in docs/performance/claims.md.

## The floor

`benchmarks/claim_roofline.py` multiplies counts per record by unit costs that it measures. They sum to 0.17 to 0.20 CPU-s per million, of which
cache misses and syncs are about two thirds. That floor has no interpreter, no thread wake-up and no cold cache in it. The design's estimate of 0.85
includes them.

`perf` on the six registry processes, after the claim table was merged but before its reference counts were removed (see below):

| Share | Where |
|---|---|
| 28% | The interpreter: about 410 calls per claim on the event loops, over three replicas. No function of ours stands out. |
| 17% | Numba kernels: 13% on the event loop, 4% in flushes |
| 9% | `pwrite` and `fdatasync` |
| 8% | First touch of fresh pages, mostly flush buffers. On another host it was 0.5%. |
| 8% | `futex`: handing log writes and the GIL to worker threads |
| 8% | Sockets and other kernel time on the event loop |
| 7% | `malloc` and `memcpy` |
| 6% | TLS |

The stores add 7% to 10% on top. What remains is spread thinly, so the next large step would be fewer log writes per process, not faster Python.

## Each change

Ratios are CPU time per record, new over old, from simultaneous runs (journal/claim-path-benchmark.md), one per round.

| Change | Ratio | Kept |
|---|---|---|
| Together: split an accepted prefix without a mask; evaluate claims in batches; read the feed every 50 ms, not 20; give TLS a buffer of the right size | 0.97, 0.93 | Yes |
| One append-only table for claimed and recently done tags, first version | 0.90, 0.98 | Replaced |
| The same without reference counts in its inner function, against two tables | 0.98, 0.91 | Yes |
| Sync the blob log every 30 ms, not 10 | 0.95; the stores alone 0.76 | Yes |
| Replicate a batch at once, so that it waits for one 8 ms timer, not for two of 5 and 8 ms | 0.94, 0.93, 0.92; median latency 1 to 2 ms lower | Yes |
| One `pwritev` with `RWF_DSYNC` per log write | 0.97, 0.95 | No: it bypasses `Disk.sync_file`, where faults are injected |
| Sleep 2 ms between event-loop passes, to coalesce wake-ups | 0.95; median latency 7 ms higher | No |
| Raft batches of 16 ms, with the 30 ms blob log | 0.93; median latency 7 ms higher | No |
| Shard batches of 20 ms, not 8 | 1.02 | No |
| Shard batches of 4 ms, not 8 | 1.02, 1.01 | No |
| Decode payloads and grants as memoryviews, three copies fewer | 1.02, 1.02 | No |
| Checkpoints every 16 MB, to halve the fresh pages | 1.01, 1.05 | No |
| glibc `malloc` without trimming and with huge pages | 1.15 | No |

The four changes of the first row were also run one by one, but each is smaller than the noise of that sweep, so their own gains are unknown.

On a dedicated virtual machine, four runs alternating with the baseline, before the last kept change: 1.39 (1.38 to 1.84) fell to 1.20 (1.11 to 1.26) CPU-s per
million, 3.85 rose to 4.24 million records/s, and p99 fell from 31 to 21 ms. That includes the work on the Raft log and the index in the same period. On a busier host, earlier
commits cost 1.4 to 2.2, so the goal is not met on every machine.

## Second pass: fresh memory and thread hand-offs

The cost was 1.23, and four times cheaper than Valkey means 1.0. A new profile had up to a fifth of the registry's time in the first touch
of pages, which on this kind of virtual machine costs about 2 ns per byte. With 18 replicas, 100 MB per replica is then 8% of a default run. Long runs
gain less from the changes to memory, apart from the RAM itself.

The host was overloaded throughout: the old commit cost 1.26 to 2.99 where it had cost 1.23. So only ratios mean anything, and **whether 1.0 is reached on a quiet
machine was not measured.** Ratios are from simultaneous runs on four server and two client cores each, unless they say otherwise.

| Change | Gain | Kept |
|---|---|---|
| Sort each memtable chunk by partition when it is added; a flush gathers one range of keys per step | Buffer of 54 to 3 MB per replica and map; a write's partitioning takes 13 to 19 ns per tag, as before (12 to 18) | Yes |
| Instead, partition a sixth of the memtable at a time | Buffer of 11 MB, but 30 ns per tag against 7 to 11: each pass reads all tags from RAM again | No |
| Followers write their runs with `O_DIRECT` | Encoding and writing: 32 to 33 against 36 to 40 ns per tag, which is within the noise; no 40 MB of page cache per flush | Yes |
| The claim kernel skips tags known to be done, and prefetches the rows that slots match | 47 to 28-36 ns per tag | Yes |
| One large claim table and a small one, not two large ones (journal/shard-design.md) | About 100 MB per leader, by calculation | Yes |
| The four kept changes above together, against the version with two large tables | 0.79, 0.43, 0.63 | |
| `LoopExecutor` in place of `ThreadPoolExecutor` | 0.94, 0.91; a lone log write 885 to 578 µs | Yes |
| A batch waits for the previous one while batches keep overlapping | 0.89, 0.99, 0.94, 0.96, 0.82 with no consistent change of p99; alternating on six cores 1.06, 0.97, 1.09 | Yes |
| Batches of 12 ms at any load | 0.92, 0.89 | No: every claim would wait 2 ms longer |
| The shard check of a batch as one kernel | Not timed alone; it was 1.3% of the event loop's samples | Yes |
| Start log writes after the sends of a step | 0.93, 1.09 | No |
| `RWF_DSYNC` again, with either executor | 912 against 885, and 575 against 578 µs per write | No |
| Prefetch a chunk's whole range in the flush's gather | 12 against 10 ns per tag | No |
| glibc without fast bins and trimming, with a larger thread cache | 1.04, one pair in sequence | No |

All together, and with the transport's and the ledger's changes of the same period, against commit 433abe5: 0.84, 0.57, 0.60 and 0.74 simultaneously. Alternating on six cores,
2.15, 2.21 and 2.99 fell to 1.27, 1.43 and 1.76, with p99 of 34, 22 and 102 ms before and 44, 30 and 84 ms after, at 1.6 times the rate. A stressed host makes
fresh pages dearer, so a quiet one will show less. On a separate virtual machine whose host was also busy, before batches waited for each other, three alternating pairs gave
1.68 to 1.19, 1.26 to 1.55 and 1.59 to 1.63, which shows nothing.

I had expected the syncs to be the cost of a log write, but a third of it was Python's executor: two chained futures and their locks, run in cold caches.

Rejected on paper: Linux AIO for the log, because an append to ext4 can block in `io_submit`, and sending to the third replica less often, because the faster of two followers is what keeps p99 low.

## Wrong guesses

**Batching claims would save the most.** I expected 70 ns per record from warm caches. At peak load the closed loop already forms batches, so the gain was
small. The batcher also added a second timer in front of Raft's, which I noticed only because the median latency was 10 ms even on tmpfs.

**The hash tables were bound by cache misses.** A won tag cost the leader a memtable probe, an insertion and a deletion in the claim table, and an insertion in the
memtable: 255 µs per claim under cProfile. One table that never deletes needs one insertion, yet it still took 72 ns per tag alone on a core. The same loop on a table
that fits in L1 took 58 ns, and a bare random increment 5 ns. The time went to atomic reference counts: Numba counts each array that is passed to a function, even an
inlined one. Compiling the inner function without its runtime gave 47 ns, and replacing `np.searchsorted`, which counts references too, gave 30 to 39 ns. Compacting
500,000 rows fell from 31 to 9 ms. Time a kernel on a small input before blaming memory.

**`malloc` was slow because TLS allocated 256 KiB per record.** It did, but its share stayed at 4% after the fix, and removing copies did not help either.

## Open

- TLS handshakes of the load's own connections are 2% to 4% of a default run, and `malloc` is 4% to 5%.
- The cost rises with the number of runs that a lookup probes, and with merges: 1.36 in a 45 s run against 1.22 right after it. Another 45 s run gave 1.00.
- A claim has a fixed cost of about 0.5 ms over all replicas when batches are small, so 100-tag claims cost five times as much per record.
