# Claim latency with 4,000 clients

At half of peak load the claim p99 was 23 ms with 96 sessions and 90 to 430 ms with 4,000. The current figure is in
docs/performance/scale.md at commit 4c48f5f.

## Finding the pauses

Stack samples had named what was running, but not whether the loop was running at all. So each process got a 4 ms timer that, whenever it
fired 15 ms late, logged the delay, the loop thread's CPU time in it, and stack samples from an interval timer. Lining up the six
registries' logs by time showed the causes at once.

| Pattern | Cause | Change |
|---|---|---|
| All six processes late by 60 to 180 ms, with 2 to 18 ms of CPU, for one second in every six | All shards grow at the same rate, so all 18 replicas flushed at once, on six cores. | Each replica draws its checkpoint size within 30% of the setting. |
| One process after the other, 55 to 70 ms of CPU | The claim table's growth and compaction | Rebuilt in short steps ([shard-design.md](shard-design.md)) |
| 30 to 60 ms of CPU every 20 s | A young garbage collection that freed nothing | Collect by time |

## The garbage collector

CPython starts a young collection after a number of *net* allocations, and then scans every young object that is alive. With
4,000 connections, timers and tasks are replaced all the time without net growth.

| Schedule | Pauses |
|---|---|
| Threshold 50,000 | 20 to 100 ms, every 20 to 30 s |
| Thresholds (2,000, 2, 1,000). I expected 2 ms. | 15 to 60 ms, every second |
| The young generation every 100 ms; everything when the allocated blocks have grown by 25% | Mostly under 5 ms, but 80 to 170 ms at each full collection, of which a ramp-up has several |
| The same with 75% | Kept |

Full collections found no garbage under steady load, and 20,000 to 40,000 objects after a mass reconnection.

The block count does not see NumPy's memory. With the collector off, each of eight failovers in the simulator left its claim table behind:
the tracebacks of a cancelled `TaskGroup` and of failed watchers are cycles through the leader. So the end of a term frees the rows
explicitly. The same search found no cycle through a run file, a model or an accumulator, apart from the simulator's own executor.

## Huge pages

Loading a new leader's claim table took 0.2 s in some elections and 13 s in others, as CPU time of the thread that first touches it. My first
test of page faults found nothing (2.5 µs each), because it used `mmap` and so small pages. NumPy asks for huge pages for large arrays, and
this virtual machine returns free huge pages to its host, which takes about 20 ms to back each again.

| | Huge pages | `NUMPY_MADVISE_HUGEPAGE=0` |
|---|---|---|
| Filling 200 MB, six times | 0.02, 0.02, 0.01, 2.1, 2.4, 2.3 s | 0.11 s each |
| Loading a claim table during the failover scenario, one run each | 0.2 to 13.5 s | 0.1 to 1.9 s |
| Steady CPU-s per million, alternating on a busy host | 1.60, 1.91, 1.57 | 1.56, 1.57, 1.61 |

I expected TLB misses to cost several percent, and could not see them. Servers now start without huge pages unless the variable is set.

## A hang that the probe caused

With the interval timer, the benchmark never finished. `PYTHONUNBUFFERED` makes `sys.stdout.buffer` a raw file, so a signal cut a load process's
large result short, and the parent waited for the rest. The result now goes through a buffered file.
