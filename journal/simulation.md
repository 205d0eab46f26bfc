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
| Seed 107337 of 20,000 | A replica stopped with an `IndexError` while it sent a snapshot. | A late duplicate request started a second export for the same transfer, and the receiver's chunk requests named files of the first. Chunks of two exports could also have been mixed. Requests now name their export. |
| Seeds 106372 and 119695 of 20,000 | A client that was being shut down spun without waiting. | The closed router refused each attempt at once, so the backoff always found another finished attempt. A call now ends when its router closes. Two earlier fixes failed: a final error was passed on to a member by a store that was stopping, and a retry delay was cut short in the same way as the backoff. |
| The first `bodega demo` | No client could start its renewal process. | It cast the whole shared file to doubles, including the configuration after the lease. |
| Reading; `wipe_each_store_between_upload_and_*` | **An accepted update, or the published model, had no copy, and aggregation was blocked for ever.** | Stores repair only the blobs that the ledger names. Wiping them in turn while `AcceptUpdate` or `PublishModelVersion` was delayed left valid receipts. The caller now uploads again after 10 s without an answer. That did not help a paused caller, so receipts now [name their store's incarnation](update-store.md#a-receipt-can-outlive-its-copy). |
| Reading; `delete_control_file_after_ledger_moved` | The ledger stayed down for ever after one voter lost its control file and all restarted. | The voter learned the new topology from a peer, but started replicas only when the ledger told it, and the ledger waited for its replica. The router now signals every new topology. |
| 1,402 single bit flips in the SQLite file | 98 made a repeated submit get no verdict, or another update's, until the next scrub (6 h). | Values have checksums, but the index has none. A lookup now reads two copies of the index and compares the row's key. After the fix, 0 of 1,414. |
| Reading; `tests/ledger/test_database.py` | A flipped bit in the WAL could leave the live state older than the history, with every checksum valid. Replay would skip the updates that it found saved. | After a WAL checkpoint, SQLite overlays the frames before the damage on the newer main file. Opening now compares the last row numbers with the live state. |
| Reading; `delete_data_of_each_running_store` | A store whose directory was deleted while it ran refused all writes and repairs until a restart. | Each collection pass recreates it. |
| Reading; `remove_checkpoint_of_sole_voter` | A shard that found no checkpoint deleted all of its runs, before the log showed that the state was damaged. On a sole voter they were the only copy. | A new shard saves an empty checkpoint, so runs without one are corruption. |

Random faults found none of the last six. A variant that deleted, reverted or damaged single files and directories, also while
the process ran, passed 300 seeds before the fixes and 140 during and after them. Those bugs need a fault on every node in
turn or in a narrow state, and the final check does not notice one store that stays broken. A second variant, which mixed moves
of replicas with old disks and lost control files, passed 240 seeds after the control file's fix. Neither is kept.

With one flipped bit per file, 3 of 48 steps of `damage_preferred_leader` logged no repair, all correctly. The bit was in the
log's last frame (a torn write), in the stale tail of a reused segment and in a spare, or in a run that no checkpoint named yet.

Known and not changed: a repair keeps `damaged/` until it ends, so it waits if the disk cannot hold that replica twice.

## Real processes without root

`bodega simulate` needs partitions, also one-way. Firewall rules need root, and a proxy per link needs every address rewritten. Instead
each process loads a hook that drops its outgoing frames according to a table in shared memory. A connection that has lost a frame is reset
when the link heals, because TCP never resumes after a gap.

An event that waits for "update in flight" would usually miss a window of 2 ms by polling. So the client holds still at that point when
asked: half the time before the request leaves, otherwise before it reads the verdict.

## The long run

Seeds 100000 to 119999 at commit d4af304: 19,997 passed, and the three failures are in the table above. None broke a promise, and
each passes with its fix. Seeds that reached some of the rare branches:

| Branch | Seeds |
|---|---|
| Each of the 17 kinds of fault | 8,177 to 8,406 |
| A snapshot installed; abandoned | 15,352; 222 |
| A replica repaired from its peers | 8,246 |
| A crash inside a write of a `done` run | 1,786 |
| A shard leader resigned over a stale feed | 5,684 |
| Replicas moved in the midst of faults | 2,237 |
| A merge postponed on a full disk | 957 |
| An aggregator lost the race to publish | 6,398 |
| Aggregation waited for a store to return | 12 |

## No leader for 97 s

`test_each_text_is_accepted_once_under_every_kind_of_event` failed once in three runs, with no outage in its summary. The schedule wipes and
restarts server 1 at 4 s, and pauses server 3 for good at 9 s. The harness counted a restarted server as a voter as soon as no other was
unreachable. On a busy machine server 1 had not caught up by 9 s, and an empty replica must hear from both peers before it votes. The cluster
was right to wait, and the harness did not restore the servers because it saw no outage.

With the pause 0.2 s after the restart, 4c48f5f fails the same way: no update for 96 s, and `outages` empty. The harness now counts a
restarted server only once `status` shows its new processes ready. The same schedule then passes in 15 s and lists the outage.

## CPU time, and P4 during faults

Callbacks took no time, so nothing ever queued. Each loop now runs one callback at a time, at 0, 20 or 200 µs each by seed, and a fault
raises that to 5 ms. A fifth of the seeds have 6 to 40 clients.

The whole fault phase was exempt from P4, and at 30 s it was too short to break a limit of 30 s anyway. A quarter of the seeds now have 75 s of
faults, in which a third of the clients vanish and one node may stay down. Outages are judged from the injected faults. Judging by whether groups have
leaders would exempt exactly the bugs that P4 should find.

A run of 400 such seeds ran out of file descriptors. About one seed in three left its whole cluster in memory. The cause was in production
code: `PendingClaim` was hidden from the garbage collector, and a claim that failed at a change of leader formed a cycle through its
traceback, which also held the leader of that term.

## Narrower exemptions

A review of the tests that were eased for 0.5.0 found these exemptions wider than the promises. The first three have histories in `tests/simulation/test_checker.py` that the old checker passed.

| Exemption | Before | Now |
|---|---|---|
| P1 and P5: "done" without `report_exclusions` may mean "excluded" | From the first request to exclude the tag, even a refused one, for ever | Only while a request that was not refused can be in force. An "excluded" answer outside that time breaks P8. |
| P4: exclusions | From the first exclusion to the last lift | Only from each exclusion to its lift |
| P4: the answer "excluded" | Ended every client's wait | Ends that client's wait |
| P4: a pause of the run | From the start of `pause` to the return of `resume` | Only the part of that time in which the ledger has the run paused |

`LiftExclusions` returns before the shards apply it, so its end is no bound for the first rule. The bound is the shard's first other answer for any tag that it had reported as excluded by that member and generation.
A lift with an unknown outcome may not have happened, so P4 stays exempt until an attempt succeeds.

`bench` now counts a takeover of over 30 s as the violation `late_takeover`. It only printed the time, so a run of `stranded` with 39 s passed.
