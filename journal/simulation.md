# Simulating the whole system

## Problem

Faults in consensus, leases, blobs and the client's queues interact, and each part's own tests mock its neighbours. We wanted
failures that replay from a seed, in the code that ships.

## Options

| Option | Verdict |
|---|---|
| Make everything sans-I/O, and step it by hand | Right for the Raft core, which has such a simulator. For the client, store and aggregator it would turn straight-line retries into state machines, and leave their drivers untested. |
| One virtual-time asyncio loop for all processes | Cannot pause one process, or give it its own clock. |
| **One loop object per process on a shared scheduler** | Chosen. Production code needs only to take time from its loop, and network, disk and randomness from a `Runtime`. |

A seed is 30 simulated seconds of faults and costs about 2 CPU-seconds.

**Killing a coroutine.** Cancelling runs `finally` blocks, which a real SIGKILL does not; dropping the tasks leaks descriptors and
runs those blocks whenever the garbage collector chooses. So a kill copies the process's directory, applies the loss of unsynced
writes to the copy, and restarts from it. The old process is cancelled, offline, on the original. The same copy can be taken inside a
write, which gives crashes in mid-flush for free.

**We guessed that seeding was enough for determinism, and it was not.** One seed took 61,959 callbacks in one run and 126,964 in the
next. `TaskGroup` and `asyncio.wait` keep futures in sets, so the order of cancellation followed memory addresses. The simulator's
futures now hash by creation order.

## The checker needs no search

General linearizability checking is exponential. Here each hold names its session, and a history bounds it: the session holds the tag
at least from its first reply until its last confirmed lease ends, or for ever if its update was accepted. The history is valid only if
no other answer is confined to such an interval. That is a few sorts and joins: 11.6 million tag operations take 17 s and 1.6 GB.

## Planted bugs

Eleven are planted in `tests/simulation/test_planted_bugs.py`, and the checker names the promise that each breaks. Three were not
caught at first, each because of the scenario:

| Bug | Why it escaped | Change |
|---|---|---|
| Acknowledge before fsync | Skipping every sync made all three logs fail their checksums, so the group stopped and gave no wrong answer. Syncing all but the last write looks like a torn tail, but under load that write was rarely acknowledged yet. | A scenario that cuts power right after each reply |
| Read from a deposed leader | The stale read came before anyone had seen "done", and then at the same virtual instant; both are linearizable. | Read after "done" has been seen |
| Forget claims on election | The replica crashed on the next event, before any second grant. | A rival claims right after the failover |

Two new scenarios also missed their targets at first, through wrong file patterns, and a flipped bit in SQLite can land in unused space.
They now wait until each crash or repair has happened, and fail otherwise.

## Bugs found

| Found by | Bug | Cause and fix |
|---|---|---|
| 34 of the first 400 seeds | A store exited when an fsync failed or the disk was full during start-up, and `up --detach` does not restart processes. | Only the write path handled disk errors. Loading now retries, after dropping the pages that failed to sync. |
| Seed 2997 of 3,000 | **One corrupted disk destroyed all three replicas of a shard.** | A snapshot hard-linked the run files, and its chunk checksums were computed from the bytes as read, so damage that no lookup or scrub had found yet was copied to a peer. Each repair then fetched another damaged copy. A replica now verifies every file before it exports, which reads the state once more. |
| Seeds 2938 and 3691 | A closed router still opened connections for calls that were being cancelled. | It now refuses them. |
| Seed 2997, which passed when replayed | A second source of nondeterminism. | The index's hash seed derives from the receipt key, which was random, so a flipped bit hit another bucket. The simulator now fixes that key. |
| The first `bodega demo` | No client could start its renewal process. | It cast the whole shared file to doubles, including the configuration after the lease. |

## Real processes without root

`bodega simulate` needs partitions, also one-way. Firewall rules need root, and a proxy per link needs every address rewritten. Instead
each process loads a hook that drops its outgoing frames according to a table in shared memory. A connection that has lost a frame is reset
when the link heals, because TCP never resumes after a gap.

An event that waits for "update in flight" would usually miss a window of 2 ms by polling. So the client holds still at that point when
asked: half the time before the request leaves, otherwise before it reads the verdict.
