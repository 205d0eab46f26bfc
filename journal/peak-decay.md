# Why the peak rate decayed, and what `steady` costs

The goals were 0.65 of 0.4.0's server CPU time for `steady`, and 0.8 for `crowd`. **Both are missed:** `steady` is at 0.79, or 0.68 over a longer load, and `crowd` is unchanged.
Before this work, `steady` cost 1.75 CPU-s per million records against 1.73 for 0.4.0, in one pair.

All figures are from four cores of a virtual machine with a load average near 50. Runs in sequence differed by 20%, so most comparisons are *interleaved*: all clusters are up,
and take turns under load for 1.5 to 3 s. Those have half the usual size: three server cores, three shards and 48 sessions. They do not check the answers, and omit flushes between turns.

## The decay

A new cluster answers every claim from its claim table. After the first flushes, a popular done tag is only in a run. Within 110 s the registries' cost rose from 1.1-1.4 to 1.6-2.0.
Searching the runs then took 35% of their event loops: `mincore` 14, copying buckets 9, filters 8 and scanning buckets 3. There were 0.3 bucket reads per tag, none from the disk.

| Option | Verdict |
|---|---|
| Sample the residency test, or read through the mapping | Rejected on paper: both protect the event loop from a bad disk. |
| Keep done tags in the claim table after a flush | Rejected on paper: 35 bytes per tag, copied by each rebuild, whether popular or not. |
| **A cache of the done tags that claims have found** | Chosen. 16 bytes per tag, at most about 8 MiB per leader. A done tag stays done, so it needs no invalidation. |

Interleaved, on tmpfs, in turns of 3 s. The twelfth turn stalled in two clusters, and is only in the last column.

| | Million records/s, turn 1 | Turns 2 to 11 | CPU-s per million, all turns |
|---|---|---|---|
| 0.4.0 | 1.60 | 1.03-1.21 | 2.03 |
| With the cache | 1.57 | 1.30-1.72 | 1.51 |
| With every change below | 1.29 | 1.40-1.76 | 1.38 |

That is 36 s of load and about 50 million records; three minutes were not measured. On the disk, stalls hid the trend in both clusters: 1.84 before and 1.61 after, at 0.85 and 0.76 million records/s.

**The gain depends on skew.** The benchmark draws 10 million shared records with Zipf popularity. Without any hit, the cache costs 14 to 26 ns per tag, or 1 to 2%.
Merges, and a filter line per run for each new tag, are inherent in the index.

## Each change

One interleaved run of 10 s each, on tmpfs. Each row includes the previous ones.

| | CPU-s per million | Write calls per million | Median claim at 700 claims/s |
|---|---|---|---|
| Before | 1.47 | 4,795 | 15 ms |
| The cache | 1.39 | 4,563 | 13 ms |
| Adaptive hedge delay and batch interval | 1.33 | 4,086 | 17 ms |
| Fewer calls per claim, a plain timer in `ChangeSignal`, and a shared TLS read buffer | 1.31, within the noise | 4,065 | 17 ms |

- **Hedges.** Under load most commits outlast 5 ms, so the deferred follower got most rounds. The delay now doubles, up to 40 ms, after a hedge that the commit did not need,
  and halves after one that it did. A fixed 50 ms gave 0.96 by itself, but would slow every commit behind a slow successor.
- **Batches.** The interval is three times the last round's duration, still between 8 and 16 ms. A base interval of 14 ms gave another 0.97; one of 24 ms lowered the rate by a third.
- **The TLS read buffer was removed again.** It avoids an allocation of 256 KiB per record, but libc's share of the registries fell only from 5.1 to 4.7 points.

| Against 0.4.0, on the disk | Now | 0.4.0 |
|---|---|---|
| Interleaved, 12 s | 1.30, 1.36 | 1.71, 1.72 |
| `bodega bench`, in sequence, without a violation | 1.36, 1.14 | 1.55, 1.61 |
| Its million records/s | 2.14, 2.56 | 1.97, 1.89 |

Wrong guesses: `SCHED_BATCH` removed 95% of the involuntary context switches and saved nothing (1.50 against 1.46). Huge pages leave the claim kernel at 26 to 30 ns per tag.

## What remains

Registries take 67% of `steady`, gateways 18% and stores 14%. The interpreter has 44%, and no Python function stands out. An update of 1 KB costs the stores about 2.5 ms.

A crowd of 700 members on 12 shards cost 15.0 against 15.8 for 0.4.0, run simultaneously, and 15.5 against 15.1 before these changes. Its claims are too rare to gain from them.
In the first pair its claim p99 was 3.7 s against 2.1, and its submission p99 2.2 s against 0.8; the second pair did not repeat that.
With 1,000 members, gateways took 34%, registries 39%, key services 18% and stores 8%. TLS handshakes were 37% of the gateways' time. They are probably those of standby connections,
which members open up to two minutes after joining, so the full benchmark should see fewer.

## The whole job

Its clients had become 9% more expensive than those of 0.4.0. A module-level table of dtypes in `codec/differences.py` imported `ml_dtypes`, which took 0.7 to 1 s of a client's 5 CPU-seconds.
With that import deferred, three simultaneous pairs with one member gave 12.1, 13.5 and 13.2 client CPU-s per million records, against 12.4, 14.2 and 13.3, and 3 to 8% more records/s.
