# The cost of a model cycle in aggregators and members

**Problem.** Per million parameters, the `model` scenario cost aggregators 3.1 CPU-ms for a fold of 0.3, registries 1.1, and members 20, which bounded the rate.
All figures below are from six cores of a heavily loaded machine. A row with one figure is one run, and changes were timed apart only where stated.

## Profiles

| `perf`, share of samples | Interpreter | Kernel | Numba kernels |
|---|---|---|---|
| Aggregator, before; includes some compilation | 35% | 21% | 22% |
| Aggregator, after batching | 26% | 21% | 38% |
| Load process, before | 27% | 41% | 14% |
| Registries | 56-61% | 21-25% | Under 1% |

## Aggregators

Each update and slice had its own thread call and a kernel call per tensor, and four concurrent slices each missed the header cache at the same moment.
Now a header is read once, equal headers share a plan of byte ranges, and one kernel call adds about 15 updates, 16,384 values at a time.

We expected the tiling to speed up the arithmetic. With the total in the L3 cache it does not: 0.32 against 0.33 ms. The gain is in the calls.
Reading adjacent slices of an update as one range would save more requests, but needs slices that advance together. It is not built.

## Members

Half of the kernel's share was waking and switching threads, and much of the rest allocating and freeing the pages of each model file.

- The block kernels read and write 16-bit values themselves, so a step takes one call per segment instead of three per 131,072 values. The bits are unchanged.
- A slice is advanced and decoded in one thread call.
- A model's file is overwritten by a later download once its last mapping is gone. After a fork it is not, because the child's mappings cannot be observed. The cost is a second file between downloads, which the peak had anyway.
- The check for weights that are passed as a delta took 9% of the samples that held the GIL. It now computes medians only if a tensor resembles the weights, with the same verdicts.

| CPU-ms per million values, before; after | F32 | BF16 | F16 |
|---|---|---|---|
| Encode a step | 0.90; 0.61 | 1.18; 0.58 | 4.24; 0.88 |
| Encode a difference | 0.67; 0.57 | 1.08; 0.65 | 4.18; 0.77 |
| Apply a step | 0.44; 0.36 | 0.57; 0.41 | 4.29; 0.52 |
| Decode a difference | 0.39; 0.42 | 0.64; 0.43 | 4.34; 0.63 |

The stand-in trainer, with its `iter_batches`, is 4% of the samples that hold the GIL, and the final check runs in another process. The passive sessions matter more:
with 4,000 of them, lease renewals and gateway searches were nearly half of a load process's event loop samples.

## The whole cycle

`--sessions 1000 --active-members 20 --rounds 0`. The earlier commit already has the stores' larger requests; the later ones have further changes to the transfers.

| Alternating runs | Before | After |
|---|---|---|
| Aggregators' CPU-ms per million parameters | 1.20, 1.26 | 1.20, 0.79, 0.92 |
| Members' | 7.9, 9.3 | 6.2, 5.7, 5.7 |
| Registries' | 1.22, 1.54 | 1.77, 1.04, 1.13 |
| Million parameters/s | 256, 199 | 186, 321, 350 |

Our first comparison, 2.9 against 1.35, overstated the gain: its first run had 4,000 sessions, included kernel compilation, and predated the larger requests.

**Registries** move no model bytes. Their largest part is sending Raft messages, and they used 0.30-0.39 cores at every rate from 114 to 350 million parameters/s.
So their cost per parameter follows the rate, and nothing was changed there.

**Downloads of 0.72 bytes per parameter** had a cause in the benchmark. It discards the cached model after each submission, and so also discarded a prefetch that had finished during the submission.
A counter showed 11 such tasks in 782, in a run with 0.671 bytes, which explains two thirds of that run's excess. Four runs before the fix had 0.657-0.671, and three after it the computed 0.657. The full 0.72 was not reproduced on six cores.

## Memory

With 70 million parameters, an aggregator peaked at 1,011 MiB, and at 715 with `MALLOC_ARENA_MAX=1`, which all servers now get. A store fell from 303 to 250.
The slots and caches now share one budget, counted in elements, since a BF16 slice has twice the F32 arrays of an F32 slice of its size. The caches then hold a lone member's 124 million parameters.
The budget for slices of 64 MiB is arithmetic, and was not run.

## A member alone

At 90 million parameters, the wait was 2.9-7.1 s before and 2.3-4.9 s after, in one run of seven tasks each; the aggregator peaked at 1,220 and 960 MiB. A slice's weights, state and anchor are now uploaded concurrently.
On tmpfs, 70 million took 1.4-2.9 s. The goal of 2 s at 124 million is not shown. Writing a whole anchor only every few rounds would save up to 30% of the bytes, and is not built.

The slow fifth task is not explained. In a trace at 124 million parameters, every process's CPU use fell during the slow tasks while the shared disk stayed busy.
At 62 million, the stores made no third copies, and their first deletions came 10 s after the first task, which is the fifth task on an idle machine. The file system was mounted with `discard`. Later deletions slowed nothing in that run.

With 36,864 tensors, a member parsed the model's header three times and made a kernel call per tensor. It now parses once, encodes 64 small tensors per call, and joins their bytes.
A task waits 2.9-3.9 s instead of 5.3-6.7, under varying load, and `init` peaks at 359 MiB instead of 254.
The aggregator's outer step still makes several calls per tensor, each of which releases the GIL.
