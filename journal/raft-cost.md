# Raft's cost with many groups and small entries

## Problem

A crowd of 4,000 members spreads few, small claims over 139 shards, and all servers together should use 1.5 cores. Idle, the twelve
registry processes already used 0.40. An entry of 4 KB cost 1.5 to 2 ms over three replicas, six times the figure in
[raft-log.md](raft-log.md), because nothing shares it. The profile was 46% kernel and 45% interpreter, with no peak: an entry is eleven
wake-ups, and each runs with cold caches. So the only gain is in doing things less often.

## Heartbeats per process, and no batch timer

Each group exchanged an empty request and a response per follower five times a second, and every tick flushed every replica.

| Option | Verdict |
|---|---|
| Quiescent groups, as in TiKV | Rejected on paper. At several entries a second a group would enter and leave that state all the time, and a follower needs extra messages to learn that a quiet leader has stepped down. |
| **One list of (term, commit index, readiness) per pair of processes, with no reply** | Chosen. It has no state: a group that is missing from the list times out as before. The list waits up to one tick for a payload that is sent anyway. |

A follower commits from a heartbeat only up to what it knows to match. The first version reset that index whenever a request had another
epoch, so one delayed request stopped a follower's commits until the next entry. The core's simulator found it in 4 of 1,000 seeds.

In the same change Raft's 8 ms batch timer went. The shard's claim batcher has the same interval and also shares index lookups, and claims bypassed Raft's timer anyway.

Three alternating runs on a quiet 32-core machine:

| | Before | After |
|---|---|---|
| Idle registries, 139 shards, cores | 0.39, 0.49, 0.40 | 0.27, 0.28, 0.25 |
| `raft_replication.py`, 139 groups x 3.6 entries/s, µs per entry | 1,785, 1,965, 1,504 | 1,601, 1,535, 1,604 |
| The same, 3 groups x 1,000 unbatched entries/s | 287, 286, 278; p50 7 ms | **718, 676, 722**; p50 2 ms |
| `bodega bench --register`, server CPU-s per million | 3.28, 2.63, 2.26 | 2.48, 2.60, 2.33 |

The third row is the timer's value for a caller that does not batch. The last row shows no such loss in the product. The ledger's accepts
are that kind of caller, but a saturated loop batches them by itself. Raft's tick is now about a sixth of an idle registry's Python time.

## The third replica, and the inode

- **Deferred followers.** A commit needs the leader and one follower, so the other gets a batch every 0.5 s. If a commit takes 5 ms, it gets
  the entries at once, which bounds what a slow follower costs. The first successor is never the deferred one, so it can win an election.
  The price is that the third copy is up to 0.5 s late, and that a commit no longer gets the faster of two followers.
  The first version sent a due batch once, and a follower whose batch did not fit the window never got the rest; half of the seeds failed.
- **Growing a segment by 64 KiB of zeros.** Until compaction yields a segment to reuse, nearly every small frame grew the file, and its sync wrote the inode.

139 groups x 7 entries/s of 3.4 KB, µs per entry; three alternating runs on a **shared** machine with a load average of 23 to 32:

| | Runs | Median |
|---|---|---|
| Neither | 1,278, 1,105, 1,303 | 1,278 |
| Growth in steps | 1,024, 987, 1,282 | 1,024 |
| And deferral | 805, 950, 910 | 910 |

The ranges overlap, so the split between the two is uncertain. Together they gain about 30%.

At 950 entries a second that is still 0.9 cores, so Raft alone does not fit the crowd's budget; fewer, larger claims matter more than anything left here.
Not built: one flush per process and interval (a process leads 0.8 entries per 10 ms, for up to eight peers, so little is shared
and every claim waits), syncing on the event loop (a slow disk would stop every group), and one log for all groups of a process.

## Elections

From the leader's crash to the next commit, in the core's simulator with three voters (100 seeds): median 0.90 s and at most 1.08 s at a
2 ms round trip; 1.28 and 1.46 s at 80 ms. The timeout stayed at 1 s, since a shorter one risks elections whenever a loop is busy.

Two causes of needless elections went, and with them resignation itself:

- A shard's leader resigned when the ledger's feed was stale, so a 5 s outage of the ledger caused 24 elections in 12 healthy shards. It now asks the
  replicas of the ledger and of its shard to relay the feed. That covers every replica that could have succeeded it.
- A leader that was low on disk space resigned for 30 s, and then took leadership back. Low space is now a state that every replica reports.

## Restart after a power loss

A restart had taken 17 to 19 s, and Raft was the suspect. On a 4-core machine with four registries, 12 shards and 2 million records,
recovery and elections take under 1 s. The time until every shard serves:

| | Before | After |
|---|---|---|
| Without cached kernels | 17.4 s | 16.9 s |
| After a power loss, with them | 5.9 s | 3.7 s |
| The same with an empty page cache | 6.7 s | 4.8 s |

One run each. Only a start that compiles the kernels is as slow as reported, and the cache was never synced; the original run's logs were not
available to confirm that cause. The cache is synced now: the 3.7 s is a power loss right after the compilation. The supervisor's check of the
cache, which ran before any process started, is replaced by a lock per kernel.
