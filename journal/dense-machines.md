# Dense machines: budgets per process and per disk

## The problem

The plan for nine servers has 268 shards of 300 million tags: twelve replicas per process and about 90 per disk. Every limit was per shard.
I reproduced each consequence at commit 7bf6e7c, with `benchmarks/dense_machine.py` on four shared cores, or with the test that now guards it.
[The index's figures](../docs/performance/index.md#dense-machines) have the commands.

| Case | Before | After |
|---|---|---|
| Shards of one process that have the same successor, of four | Up to 4 | 1 |
| Peak memory of a process with 84 replicas, after 60 s of load | 1.5 to 1.7 GiB, before its first checkpoint | 0.85 to 0.93 GiB, with a budget of 1 GiB |
| Eight merges on a disk with room for two | They overran it by 0.5 MB, in a test with 1.6 MB of runs | The reserve stays free |
| Longest claim after the leader of 300 million tags is killed | 2.0, 1.6 and 1.5 s | 1.1 s three times, which is the election |
| A node returns after 420 s | Three snapshots, 5.0 GB written, 26 s | None, 0.78 GB, 6 s |
| Replicas that the placement copies when one of nine servers returns during its moves | 157; 162 if it held the ledger | 0; 18 |

## Memory

| Option | Verdict |
|---|---|
| Measure the resident size, and flush the largest memtable beyond a limit | Not built. The allocator keeps freed pages, and the simulator could not repeat a run. |
| Divide the budget by role, at each checkpoint and change of role | Built. Tags are spread evenly, so equal shares lose little. It needs no timer. |
| Refuse claims beyond the budget | Not built. Open claims displace the optional caches instead, so the budget is no hard limit. |

`checkpoint_log_bytes` stays as an upper bound, because it also limits the log that a restart replays and the table that a new leader loads.

A tight budget costs CPU time. With 84 replicas in 1 GiB a checkpoint comes every 0.7 MB, and the registries took 4.0 to 4.3 CPU-s per million records against 2.7 to 3.2.
Part of that difference is only deferred, because the old code had not flushed yet. With 512 MiB, one run took 4.5 and still peaked at 0.86 GiB. I did not trace that floor; an idle process has 0.22 GiB of it.
With three replicas and the default budget the difference is within the noise: 2.5 to 3.1 against 2.9 to 3.4. The plan's ratio gives checkpoints of the full 32 MiB.

My first version granted filters index by index. Under a shortage the last index then got nothing, not even for its small runs, although each filter saves the same read. Filters are now granted smallest first across the indexes.

## A new leader

The successor used to cache its done index whole or not at all, and the buckets are 93% of it. Only the filters matter for serving at once, so they are granted separately.
They also load at the start now, instead of at the first checkpoint, which at the target rate comes after about an hour.

My first run did not reproduce a cold successor: on a host with 125 GiB the old rule still kept it warm. For the table above I patched the old code to see 3 GiB, the plan's RAM per led shard.
No kernel limit was set; the runs were evicted and read with `direct_reads`. The gain is small with one shard. At the target, a server takes over up to 19 shards from one disk, which I could not measure.

## Disk

| Option | Verdict |
|---|---|
| Give each process a fixed share of the free space | Not built. A merge would wait although the disk has room. |
| A lock file or a table of reservations per machine | Not built. A paused process would block the others, and a killed one would leave its reservation. |
| Allocate the output in steps of 16 MiB, and check the free space before each | Built. The file system does the accounting, the stores see it too, and a restart deletes the file as before. |

A second cause was not in the review: only a checkpoint deletes a merge's inputs, and a shard that grows slowly is never idle. At the target rate the inputs stayed for up to an hour. A merge now makes a checkpoint due within 60 s.

## A long outage

| Option | Verdict |
|---|---|
| Send only the files that the receiver lacks | Replicas flush and merge at their own times, so they have no file in common. |
| Send the entries above an update number | The registrants have no such number. |
| Keep the log while it is smaller than the state | Built. An hour of training is about 20 MB per shard, against 8 GB. |

Keeping it on the leader was not enough, because the failed node's own shards get new leaders, and any election lost the rest. The leader therefore names the index in a trailing field of `AppendRequest`, which 0.4.0 ignores.

That still copied everything on nine servers. After 300 s the replicas start to move, and the returning node was then given arbitrary ones, although it was still a voter of its own. Its unfinished moves are now cancelled.
A move that has finished is not undone, so that replica is copied in full. Avoiding that would need a log for a non-member, and a topology that remembers earlier placements.

## Successors

Sorting each group's two followers cannot give four shards four successors. A seeded local search now exchanges followers between new groups, in 1.4 s for 268 shards and 6 s for 1,024.
It costs more distinct sets of replicas: 31 instead of 3 for 36 shards on nine single-process nodes without zones. Two simultaneous failures then more often stop some shard, but stop fewer.
Replicas that move later are not spread again. One shard per process stays the default, because no measurement shows yet that four shorten a stall at peak load.
