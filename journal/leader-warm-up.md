# A warm successor, and the return of leadership

## The problem

Once a failover needed no handshakes, the longest waits were all at new leaders. On six machines at about 8 million records/s, I traced every call over 3 s.
A new leader loaded its claim table for up to 6 s, and claims then still took 7 to 11 s. Followers write their runs past the page cache, so
each done tag of a claim cost a disk read.

| Option | Verdict |
|---|---|
| The successor maintains a claim table | Every tag is inserted twice, in the path whose cost is the main goal. Not built. |
| Serve while the table loads, by scanning the unloaded rows | On paper a scan takes 60 ms per batch, so the queue would grow as much. Not built. |
| The successor keeps the table's pages allocated | Built. It costs the memory of one table. |
| The successor keeps the done index and its filters cached | Built, within a quarter of the RAM. A [memory budget](dense-machines.md) later replaced that limit. |

| One run each | Before | Both |
|---|---|---|
| Loading about 2 to 5 million rows | 0.2 to 2.2 s | Mostly 0.1 to 0.3 s; at most 1.1 |
| The largest table | 12.9 million rows in 6.0 s | 11.3 million in 1.1 s |
| Longest claim seen by one of three load machines: a server paused; a zone lost | 14.2; 18.1 s | 3.3; 3.7 s |

The first two rows are the table's gain. I did not separate the index's from it, and the second run also had a second standby connection and another file system.

## What remained is capacity

After a failure one process leads two shards, and at peak load it has no time to spare. The benchmark's sessions walked the shards in order, so
they gathered there, and waited up to 25 s. They now leave a shard after a claim of 1 s, as clients do. The longest waits were then 22 and 11 s in two
runs, probably because fair queueing gives a claim of 16,000 tags 16 rounds. Spreading a failed server's shards over more processes needs more shards than processes.

## The return

The old leader used to hand over every group 3 s after the preferred one had caught up, cold and at any load. I wanted one controller for the cluster, but
the constraints are local: the receiver's CPU and disk, and the sender's queue. So the preferred leader now reports a group as ready only once it has loaded its
filters and buckets, one group at a time (`raft/driver/leadership_return.py`). The sender waits up to 15 s for its claim queues to empty. A process that loses a group
within 30 s of its return waits 3, 9 and then 21 s longer. I did not measure these three separately.
