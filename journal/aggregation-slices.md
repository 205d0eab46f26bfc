# Folding large models

## Problem

One aggregator held the whole model, a total in wider floats and whole updates: 4.8 GB for a 1 GB model, at 171 to 295 MB/s.
A standby waited for the pending bytes at 50 MB/s before it took over, which is half an hour for a 16 GiB model.

## Design

The active aggregator chooses a version's updates and sends one `FoldSlice` per slice to any aggregator, itself included. The request
holds the base version and the updates with their weights, so the answer depends on nothing else. The called aggregator reads that slice of each
update, uploads the result and returns the receipts. One compare-and-swap publishes all slices.

| Option | Verdict |
|---|---|
| Fixed slices per aggregator, each reporting to the ledger | Rejected on paper. The ledger would have to store the proposed range and partial results, and a dead owner would need a lease. |
| **Stateless calls, with affinity and work stealing** | Chosen; the slices later got [owners](slice-owners.md). No new replicated state. A slice whose aggregator fails, or takes three times as long as the slowest finished one, is computed again. |

A standby now asks its peers whether one is active and making progress, so a takeover takes about 2 s at any size. Only the first
aggregator by name starts active; otherwise six processes would each compute version 1.

A publication that times out or conflicts is computed again from the start. Keeping the slices for a second upload would have made
memory grow with the model again.

## Arithmetic

CPU time on a shared machine, 16 MiB slices, GB/s of updates. A bare `total += delta` on F32 ran at 14 and 24 in the same two runs,
which shows how much of the difference is noise.

| | F64 totals, a new array per step | F32 totals, in place and in blocks |
|---|---|---|
| F32, `mean` | 2.2; 67 ms per version | 8.2; 13 ms per version |
| BF16 deltas of an F32 model, `mean` | 0.9 | 2.2 |
| F32, `sum` (F64 totals in both) | 3.0 | 5.0 |
| F16, `mean` | 0.6 | 0.9 |

I planned Numba kernels, and dropped them after a profile of an aggregator with 64 MiB F32 updates: folding was 15% of the samples,
sockets and TLS 50%, and copies 18%. An aggregator spent 3.5 ns per byte of updates, versions included, when the stores spent 14.
A kernel would also put a compilation before a run's first version. F16 is the one case that would gain, because NumPy converts it slowly.

## When to publish

A large model was published on a timer, whether or not anybody waited for it. Now the aggregator waits until the first of:

- a `GetModelVersion` waits for an accepted update (an export, or a member that needs its own update);
- in a `mean` run, a tenth of a round has gathered; for a large model also four times the version's bytes;
- 0.25 s has passed, and three times as long as writing the last version took.

I tried 1 s. In the main job with 3 million records, 571 updates then made 13 versions, and the aggregator used 0.03 of the servers'
9.0 CPU-s per million records. Saving three times that is not worth making small updates visible later, so the interval stayed at 0.25 s.

The ledger logged ten ticks a second while any session was open. It now logs one only if it starts or renews a lease, may end one, or
1/32 of a lease has passed. With one idle session, the registries' CPU time above that of an empty cluster fell from 37 to 10 ms per second.

## History of versions

The ledger keeps up to 64 version numbers, and evicts the one that leaves the smallest gap for its age. A rule by the version's
trailing zero bits needs no state, but has no hard bound in bytes, and 16 GiB models need one. Stores keep only the weights of those
versions and do not repair them: they are a convenience, and the newest version is the one that P1 is about.

## Checks

`tests/simulation/test_slices.py` kills the active aggregator, pauses another and kills a store after the twelfth slice.
`benchmarks/aggregator_faults.py` at commit e90254b does the same to real processes, with a 128 MiB model, and checks the exact sum. A `mean` run of
version 0.1.0, with F16 master weights in one blob and two pending updates, continued with the expected values and passed the audit.
