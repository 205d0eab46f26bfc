# Soak test

## Method

A restart hides a leak, so `benchmarks/soak.py` restarts only two nodes. The third, the key service and the aggregator
run throughout. Real `bodega train` processes are too slow to fill logs and cause merges in half an hour, so pre-tagged
sessions supply the volume. Both kinds add to one model, which is checked exactly. The figures are in
the last two sections.

## A kilobyte per second in the aggregator

The aggregator grew from 36.6 to 38.2 MB, which looked like noise or a leak per update. It was neither.

1. With six times the update rate and no minimum interval between versions, it was flat for four minutes.
2. The samples showed steps of 110 to 210 KB every 215 s, the interval between node restarts.
3. With a restart every 11 s, `gc.collect` found 1,671 unreachable objects, among them `_Upload` and `UploadChunk`.

An upload stored the error of a store that was down. The error's traceback referred to the upload, and the upload to its
data. That data is a whole model version: 1 KB here, but up to 1 GB. The collector runs after a number of allocations,
whatever their size, and an upload leaves about 40 objects. So a store outage would have retained dozens of versions.
Dropping the traceback breaks the cycle; the same run then found no garbage. A test checks the data's reference count
with the collector disabled.

## The registry's memory is a high-water mark

Anonymous memory less the current filters rose by 30 to 70 MB after some restarts of other nodes, and did not fall.
During those, the process led a second shard. Its filters were freed afterwards, but the allocator evidently keeps blocks of
that size: between restarts, the process's own filters grew and its total did not. Less the *peak* of the filters, the six
intervals have 683, 819, 749, 751, 781 and 805 MB. A second run ended at 881 MB. Nothing was changed, and half
an hour cannot exclude slow fragmentation.

## Low disk space

A leader that is low on space refuses claims but keeps its leadership, so a third of the shards stop although a majority
has space. Handing over would not help that node: as a follower it would keep filling its disk, and then drop out.
The refusal gives the operator time while all replicas are intact, so it stays.

## The 30-minute run

```
python -m benchmarks.soak --server-cpus 0-2 --client-cpus 3 --directory /data
```

Three nodes with one registry process each and three shards, at commit `4d8759e`, with a lease of 10 s:

- 32 sessions registered and claimed 100,000 records per second, in updates of 2,000.
- 434 members joined with `bodega train`, and their processes were killed 462 times.
- 2,808 sessions claimed 5,000 records each and vanished.
- `server-2` and `server-3` were stopped for 5 s eight times, half of them with `SIGKILL`.

The model equalled the sum over the 128,202,677 distinct records exactly. Claims took 10 ms at the median, 108 ms at
p99 and 2.0 s at most.

The table has the maximum of each five minutes on the processes that were never restarted.

| Minute | 5 | 10 | 15 | 20 | 25 | 30 | Bound |
|---|---|---|---|---|---|---|---|
| Registry: anonymous memory, MB | 723 | 903 | 912 | 958 | 1,027 | 1,132 | 800 to 900 MB for three shards, plus the peak of the filters |
| Its filters, MB | 40 | 84 | 163 | 207 | 247 | 326 | Grow with the shards that it leads |
| Descriptors | 118 | 170 | 136 | 142 | 157 | 159 | Connections and index runs |
| Raft logs, MB | 305 | 307 | 341 | 326 | 327 | 326 | 64 MiB per group, plus the log since its checkpoint |
| Other files, mostly spare segments, MB | 103 | 104 | 105 | 104 | 106 | 104 | Four segments per group |
| Log file, KB | 0.9 | 1.2 | 1.9 | 2.2 | 2.5 | 3.2 | The supervisor rotates it at 32 MiB |
| Open sessions | 56 | 56 | 56 | 56 | 57 | 56 | Ended ones are deleted; 3,233 expired |
| Retained ledger events | 13 | 12 | 14 | 33 | 18 | 14 | Until every shard has them |
| Store: blobs, old models included | 280 | 294 | 289 | 291 | 289 | 287 | Models stay 60 s |
| Store: files, MB | 16 | 20 | 20 | 20 | 19 | 19 | |
| Store: memory, MB | 43 | 44 | 44 | 45 | 46 | 46 | |
| Key service: memory, MB | 43 | 44 | 44 | 44 | 44 | 44 | |
| Aggregator: memory, MB | 36.6 | 36.8 | 37.2 | 37.5 | 37.7 | 38.2 | Rose during each store outage; see below |
| Ledger with its WAL, MB | 0 | 0 | 3 | 3 | 14 | 14 | Grows: one row per update and model version; 68,715 updates |
| Index, GB | 0.6 | 1.3 | 1.9 | 2.5 | 3.1 | 3.7 | Grows: 29 B per tag |

A second run of 25 minutes at commit `f6ddf90` was also exact, over 107,540,371 records. Its registry peaked at 1,128 MB
and 221 descriptors, two per index run.

The aggregator's growth is fixed since both commits. In an 85 s run with `--restart-interval-seconds 6`, it stayed at
36.5 MB. While a follower is down, its leader keeps up to 5 minutes of log for it.

## The full-disk runs

```
python -m benchmarks.size_full_disk /mnt/small [--node server-2]    # at commit 4c48f5f
```

The script moves one node, or all three, to a 3 GiB ext4 loop mount, and changes its free space every 12 s under a load
of 50,000 records per second.

| Free space | One node | All nodes |
|---|---|---|
| 100 MiB | The shards that it leads refuse claims and registrations; the others continue | All shards refuse |
| None | Replicas that cannot write report `No space left on device`; the other nodes continue | Nothing is accepted |
| Freed | Resumes without a restart | Resumes without a restart |

In both cases the replicas' counts agreed afterwards and the model was exact. A member sees `server-2-registry-2 is low on
disk space: 97767424 bytes are free, and min_free_disk_bytes is 536870912; retrying`. `bodega status` reports
`server-2 has 82 MiB of disk space left, and will refuse new work.`

## The registry's growth ends

A run of 15 minutes had shown 100 MiB of growth per registry, with no end. This one took 36 minutes at 40,000 records/s. The table has the
registry that was never restarted, in MiB, as the maximum of each four minutes. I did not collect this run's final check of the model.

| Minute | 4 | 8 | 12 | 16 | 20 | 24 | 28 | 32 | 36 |
|---|---|---|---|---|---|---|---|---|---|
| Anonymous memory | 501 | 584 | 654 | 673 | 779 | 792 | 823 | 827 | 857 |
| Peak of the filters so far | 12 | 24 | 43 | 54 | 82 | 82 | 112 | 112 | 143 |
| The rest | 489 | 559 | 611 | 618 | 696 | 709 | 711 | 714 | 714 |

After 24 minutes, only the filters grow, and they follow the number of tags. Until then the rest rose in steps, probably as the allocator's high-water mark: each
takeover of a second shard adds a claim table of 95 MiB for a few seconds. Slower growth than 0.5 MiB a minute is not excluded.
