# Why three benchmarks were slower in 0.4.0 than in 0.3.0

| Benchmark | 0.3.0 (9b86628) | 0.4.0 (e250239) | Cause |
|---|---|---|---|
| `update_throughput.py`, million parameters/s | 323-405 | 175-189 | Mostly a changed workload: its members began to download. Measured. |
| Mass join, million tags/s | 5.2-6.7 | 3.7-4.3 | Two system calls per cached index bucket. Measured. |
| `steady`, CPU-s per million records | 1.58 | 1.98 | Probably the same system calls. Not measured. |

The experiments below patched those two commits, and alternated on an otherwise idle virtual machine with 32 cores.

## Update throughput

The first guess was the new safety checks in the stores, the aggregator and the transport. It was wrong: without downloads, the servers' CPU time did not change measurably.

ad3dbb9 refuses a `mean` task that never called `load_model`, because the base version of its delta is unknown (K144, K160). So the benchmark began to load the model
in each member's first task, and to assign `task._state.model` in the others. But a task that has a model starts `ModelCache.prefetch_during_submission`.
The members therefore downloaded new versions throughout, although the benchmark's docstring said that they did not. A BF16 download has about four times the bytes of a 4-bit upload.

**Measured,** with `--seconds 15` and a counter of completed downloads. Each number is one run. Three more runs exceeded the experiment's timeout and gave no result.

| Release | Workload | Million parameters/s | Server CPU-ms per million | Store | Gateway | Aggregator | Downloads per update | Updates per version |
|---|---|---|---|---|---|---|---|---|
| 0.3.0 | its own | 381, 377, 418 | 21.6, 19.1, 18.6 | 11.9-14.6 | 2.5 | 3.3-3.5 | 0 | 68-77 |
| 0.3.0 | that of 0.4.0 | 276, 281 | 23.6, 23.3 | 14.1-14.6 | 4.2-4.3 | 3.7-3.9 | 0.32 | 41-47 |
| 0.4.0 | its own | 188, 189 | 26.6, 26.1 | 15.0-15.3 | 5.5-5.7 | 4.1-4.3 | 0.62-0.69 | 24-25 |
| 0.4.0 | `_start_prefetch` disabled | 327, 329 | 20.5, 19.5 | 12.6-13.1 | 2.4-2.6 | 3.5-3.7 | 0 | 48-54 |

Disabling the prefetch recovers about 70% of the lost throughput, and returns the servers' CPU time to the range of 0.3.0.

**The remainder.** Without downloads 0.4.0 is still 14% slower. With them it is 32% slower than 0.3.0 under the same script, and downloads twice as often per update.
Part of that is feedback, by inference: a slower member finds a new version at more of its submissions.

Since the servers' cost is equal, the remainder is in the load processes or is noise. There were two candidates, and neither was tested by removal:

- 5dcb659 gives each `AsyncClient` its own event loop thread, so that takeovers continue while a training step blocks the caller's loop. The benchmark runs eight
  clients per process, so nine loops now compete for one GIL. A real member has one client per process.
- 8952cf2 adds `check_not_weights`, which refuses weights that are submitted as a delta. It takes 1.8-2.2 CPU-ms per submission of this model, and had 1.4% of
  the samples in a py-spy profile of all processes. That is too little by itself.

**The benchmark now** disables the prefetch, fails if a member downloads in the measured interval, and runs each member in its own process.
That script, with `--members 8 --training-members 56 --seconds 6` on four cores of a shared machine, in alternating runs:

| Members per process | Release | Million parameters/s | Member CPU-ms per million | Server CPU-ms per million |
|---|---|---|---|---|
| 8 | 0.3.0 | 60, 89, 72 | 12.5, 9.5, 10.9 | 24.8, 20.7, 23.6 |
| 8 | 0.4.0 | 64, 76, 71 | 12.7, 11.8, 8.9 | 27.3, 21.8, 21.7 |
| 1 | 0.3.0 | 157, 160, 92 | 6.0, 5.9, 6.8 | 15.3, 15.1, 18.1 |
| 1 | 0.4.0 | 153, 144, 156 | 6.2, 6.2, 6.1 | 16.0, 16.2, 15.1 |

Tests shared the cores during most of the third runs. Sharing a process halves the rate of both releases, so the old benchmark was limited by its own load processes.
With one member per process, 0.4.0 was 3% and 10% slower in the undisturbed pairs. Its members take 0.2-0.3 CPU-ms more per million, of which `check_not_weights` accounts for 0.15-0.18.
Its servers took 0.7-1.1 more in those pairs, which was not traced and is within the spread of their runs. All three changes stay.

## Mass join

Two commits fixed K75, in which a bad sector under a mapped run file killed the process with SIGBUS. e19bd15 calls `mincore` for every bucket instead of
one in 64. 398c5fe copies every cached bucket with its own `pread` instead of reading it through the mapping.

**Measured:** the single join of 50 million tags in `bodega bench --scenario join-storm`, on nine server cores. Two variants ran at a time, on disjoint cores.

| Release | Residency test | Read of cached buckets | Million tags/s | Registry CPU-s per million | Unreadable page |
|---|---|---|---|---|---|
| 0.3.0 | sampled | mapping | 5.99, 6.97, 6.38 | 0.77-0.95 | SIGBUS |
| 0.4.0 | every bucket | `pread` | 3.80, 3.99, 3.91 | 1.60-1.73 | an exception |
| 0.4.0, patched | sampled | mapping | 5.62, 6.48, 6.08 | 0.78-0.96 | SIGBUS |
| 0.4.0, patched | sampled | one `pwritev` per 512 | 5.50, 5.46, 5.54 | 0.97-1.01 | an exception |

The two changes together explain the regression. Their separate costs were not measured here; [K75](k75-bad-sector-on-a-leader.md) has microbenchmarks.

**The last row** lets the kernel copy the buckets. One `pwritev` takes up to 512 extents of the mapping as its vectors, and writes them to a `memfd` that the
process has mapped. A page that cannot be read makes the call return a short count or `EFAULT`, not SIGBUS. The batch is then read with `pread`, which reports the error.

It passes 44 of the 45 tests in `tests/index/test_cold_reads.py` and `tests/simulation/test_disk_errors.py`. Those include the test of an unreadable page that is
evicted after its residency test, which reads through the mapping fail. That test truncates the file; a real bad sector was not tried.

The failing test is `test_single_uncached_extent_is_found_after_any_number_of_hits`, which forbids sampling. Its reason, SIGBUS, no longer applies.
But sampling has another cost: about 64 major faults block the event loop before the first miss is noticed, as in 0.3.0, and on a hung disk one is enough to stall it.
With `pwritev` and a test of every bucket, all of `test_cold_reads.py` passes. That combination was not timed.

**Recommendation.** Use `pwritev`, which gives up no safety. Restore sampling only after testing it against hung reads. [mass-join-cost.md](mass-join-cost.md) has what was built.

## `steady`

A claim of a done tag reads its bucket through the same code, so the same cause is likely. This is inferred: every run of the experiment exceeded its timeout before `steady` ended.

The variants of the index reads are in `experiments/index_gather_reads.patch`.
