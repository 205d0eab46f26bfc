# Winning back the mass join

**Problem.** 0.4.0 registered 3.7 to 4.3 million tags/s in the crowd's join, a third less than 0.3.0 ([regressions-of-0-4-0.md](regressions-of-0-4-0.md#mass-join)). The goal was 2.7 times that rate. **It is missed:** CPU time per tag fell by a factor of about 1.5.

`benchmarks/mass_join.py` runs that join alone. Here the servers and clients shared three cores of a busy host, so only CPU time means much. The clients' cost, which hardly changed, shows the host's speed in each run.

## Each change

500 members with 50,000 records on 22 shards, with checkpoints of 4 MB. Each row includes those above it. CPU-s per million tags:

| Change | Registries | Clients | Ratio |
|---|---|---|---|
| Start | 1.79, 1.66 | 1.83, 1.73 | 0.98, 0.96 |
| One `mincore` per run and one `pwritev` per 512 buckets | 1.01 | 1.40 | 0.72 |
| One search of the runs per batch, instead of per request | 1.03 | 1.44 | 0.72 |
| Batches of up to 65,536 tags and 0.75 s | 0.93, 1.02 | 1.38, 1.31 | 0.67, 0.78 |
| Requests that have spent their slack still form batches; 0.25 s again | 0.70, 0.88 | 0.91, 1.10 | 0.76, 0.80 |

Only the first gain exceeds the noise. It keeps the safety of 0.4.0: every page is tested, and only the kernel reads the mapping. Sampling, the alternative in `experiments/index_gather_reads.patch`, lets major faults block the event loop.
A run whose buckets are over 32 pages apart still gets one call per bucket. Mapped pages now count in a registry's resident size, as shared memory that the kernel can reclaim.

Counters showed why the larger limit did little. Under overload a request spends its 5 s of slack in the queues, and then started a round of its own. One process ran 956 rounds for 3,445 requests, and after the last change 383 for 3,160.
The three processes' log writes fell from 7,300 to 5,000. I expected that to show in CPU time, and it did not. The search per batch stays because [sweeps](registration-sweep.md) continue its result.
The limit is now 49,152 tags, so that a batch fits a Raft message; that was not measured alone.

## Against 0.4.0

Alternated, with 12 shards and `--set shard.checkpoint_log_bytes=10000000`. Server CPU-s per million tags:

| Workload | 0.4.0 | Now | Of which gateways |
|---|---|---|---|
| The crowd's request size: `--members 250 --request-tags 2240` | 1.34, 1.34, 1.40 | 0.95, 0.91, 0.77 | 0.24, 0.23, 0.19 |
| Full requests: `--members 40 --records 1000000` | 0.75 | 0.49 | 0.09 |

In one pair of `join-storm` runs with 500 sessions, the single join took 3.7 s before and 2.9 s after, and bystanders' p99 in the storm was 179 and 167 ms.

## What is left

The [roofline](registration-cost.md) is 0.24. A registry's profile is flat: the interpreter 36%, the kernel 22%, Numba kernels 15%, `malloc` and copies 13%, NumPy 5% and encryption 4%. `pwritev` takes 2%.
Nearly half of the crowd's cost is the fixed cost of its small requests and its members, as the two rows show. Two changes were considered again and not built:

- **One request for all shards of a process** would save an estimated 0.2. One shard without a quorum would then delay the others, and corpora of the target's size gain nothing.
- **Logging 8 bytes per tag** would save an estimated tenth. The folded word depends on the index's seed, so the log would depend on a replica's files.

## On nine idle cores

`mass_join.py` with 800 members and 120 million tags took 6.2, 7.1 and 7.1 million tags/s, alternating with 4.5, 4.4 and 4.6 for 0.4.0. That is 1.56 times, against a goal of 2.7.
Server CPU-s per million fell from 1.72-1.76 to 1.12-1.25, nearly all of it in the registries.
