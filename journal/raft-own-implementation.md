# Raft: our own implementation, and what its simulator found

## Why not a library

We need: a log that is synced before any acknowledgement, many groups on one event loop, snapshots of several GB
streamed from disk, read index, learners, and control over what a replica does after a restart.

| Library | Why not |
|---|---|
| pysyncobj 0.3.17 | Never syncs (a trace of 100 commits showed no fsync call), unpickles peer messages, a thread and port per group |
| raftify 0.1.67 | No Linux wheel; a snapshot is one buffer in memory; no read index |
| rraft-py 0.2.27 | The right design (raft-rs), but no Linux wheel and no release in three years |

These findings come from the project's preliminary survey and were not repeated here. None of the three offers the restart
protocol (raft-restart-protocol.md), which changes how votes and acknowledgements are counted and so cannot be added
from outside. The price of our own is that we own its correctness, so the core does no I/O and a seeded simulator drives it.

## Decisions

- **Ticks, not deadlines.** A process that was paused for a minute sees one tick. With deadlines it would wake up
  believing that its leader, or its followers, were dead.
- **Staggered timeouts instead of a wide random range.** Random timeouts in [1 s, 2 s] would spend the whole failover
  budget. Voters time out 200 ms apart in the order of the desired voters, plus 0 or 1 tick. If two still pre-vote
  together with equal logs, the smaller name refuses the other, but only for two ticks: a permanent tie-break could
  block an election when the favoured one cannot reach a majority.
- **No vote on disk.** A restarted replica treats the highest term that it hears of as voted in, so only the term is
  stored, in the log's frames.
- **Apply only what is locally durable.** The leader writes in parallel with replication, so an entry can commit before
  the leader's own sync. Applying it would let a checkpoint get ahead of the log. The cost: a leader with a stalled disk
  answers nobody, so after 1 s it hands over. It does so only if a follower's disk is ahead, since replicas that share a
  slow disk would otherwise pass leadership around.
- **The receiver pulls snapshots.** Retries and throttling live in one place, any replica can serve, and a transfer
  survives a change of leader.
- **A leader never removes itself.** It hands over first, which removes the case of a leader outside its membership.

Virtual seconds in the simulator, median / maximum of 50 seeds, with an idle group:

| Voters | Round trip | Leader killed until next commit | All restarted until next commit |
|---|---|---|---|
| 3 | 2 ms | 0.91 / 1.09 | 0.09 / 0.86 |
| 3 | 80 ms | 1.29 / 1.44 | 0.50 / 0.59 |
| 5 | 2 ms | 0.92 / 1.06 | 0.07 / 0.84 |
| 5 | 80 ms | 1.33 / 1.51 | 0.52 / 0.59 |

Under load the last message precedes the kill directly, which adds up to one heartbeat interval (0.2 s).

## The simulator

`tests/raft/simulator.py` runs 30 virtual seconds of faults on 1, 3 or 5 voters and two spares, then heals and requires
convergence. After every input it checks one leader per term, leader completeness, agreement on committed entries, and
that no confirmed read is stale. A seed takes about 0.07 s. Three planted bugs (no poll, no catch-up, no read
confirmation) are each caught by a test.

Seeds 0 to 19,999 pass after the fixes below. They reached 211,521 elections, 165,382 membership changes, 79,596 old and
48,798 empty disks, 36,491 lost writes, 111,366 snapshot installations and 11,223 truncations.

On real processes, six groups overloaded on two cores shared with 12 busy loops (commit latency 8 s) had at most two extra
elections in any group in 39 s. That was one run, and their cause was not traced.

## Bugs found

| Symptom | Found by | Cause and fix |
|---|---|---|
| A sole voter never added its learners | 24 of the first 600 seeds | It had resigned, and a pending resignation took the place of membership changes on every tick, although only they could produce a successor. Now both run. |
| A recovering replica fetched for ever | 7 seeds in the first long run, none of the first 900 after the previous fix | The donor answered "no entries" while it loaded them from disk, and evicted them one tick later, before a slow peer's repeated request arrived. Now the donor holds the request until the load ends. |
| A restart while a dead voter was being replaced waited for the dead one | Reasoning about four voters; then 4 of 12 fixed timings | See raft-restart-protocol.md. |
| A `TimeoutError` from a state machine would have moved good data aside | Review | `TimeoutError`, `ConnectionError` and `PermissionError` are subclasses of `OSError`, which was taken as disk damage. |
| A restart of a log of small commands would have parsed hundreds of thousands of frames | Review | Retention was in bytes only. Segments and retention now have count limits too. |

The first two were liveness bugs that no fixed scenario would have reached; the second needed a round trip longer than a
tick, no leader and evicted entries at once.
