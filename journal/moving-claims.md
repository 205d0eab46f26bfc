# Moving claims to the members that can train them

**Problem.** P4 says that some live holder claims a freed record within 30 s, however much other work it has. The client met that by claiming every freed record at once,
and only the end of its session returned a claim. So whoever was notified first kept everything. Four loads of production clients showed it; they are now `bodega bench --scenario mirrors --mirror-load NAME`.

| Load | Limit | Release 0.6.0 | Cause |
|---|---|---|---|
| `slow`: a member of 2,000 records/s crashes once beside a mirror of 50 | 166 s, if neither ever idles | 1,429 s | The slow one took 68,000 records over. |
| `equal`: 50 of 100 equal mirrors die | 123 s | 211 s | The first few took 7,000 each, where the mean is 2,000. |
| `waiters`: 2,000 members wait for one long task | No work | 5.5-8.4 server cores | Each claimed all of its contested records again every 8 s. |
| `stale`: 3 million queued records have become done, 80 ms away | 1 million/s, as registration | 50,000/s | One task's tags were in flight. |

## Dividing freed records

| Option | Result |
|---|---|
| Claim only half a task ahead | It gives up P4. |
| Take the next task's records at once, and the rest after a timeout | Not built. The first timeout still takes the whole rest. |
| The shard assigns shares | Not built. It would need every holder's rate, and a second round for holders that are dead. |
| **A target supply that grows with time** | Chosen. |

Each holder claims until it has a target number of *seconds* of its own training. The target is 5 s at the expiry and grows fivefold per second, so all holders rise together, and the records run out
when all have the same supply. That is the division by rate which minimizes the job's time, and it needs no message. After 5 s the target is over 4 hours, and a holder claims whatever is left.
The price is sensitivity to time: a holder whose clock is 0.43 s ahead takes twice as much. Every failure below came from that.

| Attempt | Result | Change |
|---|---|---|
| One clock per client, from when its queue of freed records was last empty | `equal` took 209 s, no better than before. Gateways wake members in stages 0.5 s apart, so the first three took 9,500 records. And notices of done claims kept the queue from emptying, so the clock was often past its deadline. | The gateway reports the age of the expiry, and the queue keeps a time per cohort. In the simulator, 20 survivors then held 252 to 313 records each. It also makes the deadline overlap the notice's delay, instead of adding to it. |
| Claims grow after losses, as ordinary ones do | A run of done records made the next claim as large as 20 s of training. | Removed. The growing target is itself a slow start. |
| Every takeover follows the schedule | All 20 holders of 10 hot tags raced for them, where at most 4 had, and a small takeover took 5 s. | What fits the near supply is claimed at once. That is the same bound below which nothing is given back, or two slow members would pass a small lot to and fro. |
| The releaser's clock starts 1 s late, and its shared backlog counts as supply, to let the others go first | Two equal members split 1 to 6, the releaser ran dry, and the records went back and forth: 6 releases. | 0.2 s, which is about the delay of a notice, and only unique records count. An error now tends to repeat a release in the same direction. |

The rate comes from marked records over whole tasks. The estimate that sizes ordinary claims would not do: it counts waiting as slowness, and a trainer that reads a whole task ahead as infinitely fast.

## Giving claims back

| Option | Why not, or why |
|---|---|
| A shard moves single tags between sessions | It changes P5. |
| Keep the surplus in a second session | A task uses one session, so each task would close that one and claim everything again. |
| Close at once, and recover the running task in a new session | An idle member may win one of its records first, and the task's work is lost. |
| End the running task early | It would cut the wait from one task to one step, but let other members decide the size of an update. |
| **Close between two tasks, after the last verdict** | Chosen. It costs the holder one upload without overlap. |

Three rules keep releases from repeating. A member signals demand below 10 s of supply, and answers it only above 20 s, half a task and three minimum updates. A session releases only after a task of its own.
And demand names a session, so it does not outlive a release. The signal does not say which claim is in demand, so a holder may release although the waiter needs only records of its last task. That happens once per waiter.

Declined records are given back on demand too, which [the earlier design](declined-records.md) could not do.

## Clients that claim everything

A model testing the design beside members of 0.6.0 found two regressions. An idle old member signalled demand, took all 17,800 records that a member 20 times as fast released, and kept them: about 900 s instead of 51.
And at an expiry it took nearly everything while the new one still waited for its target to grow. A poll now states `claims_shares`. Without that it signals no demand, and its gateway holds an expiry back for the 5 s of the schedule.
That costs a run of such clients 5 s per takeover. An idle member of 0.6.0 also repeats its claims every 8 s, so it can still win a lot by chance.

## Waiting

The repeated claims had one purpose: a record may be done long before the rest of its claim, whose end is all that a waiter was told. A budget of 100 records per second would have hidden the cost.
Now the shard reports the ledger position at which a claim was last accepted in part, and the waiter compares it with that of its own answer, so no race is left.
A claim is still repeated after 10 minutes, because a shard that `force-recovery` has rolled back never reports the claims that it lost.

## Skipping

Larger claims after losses were rejected on paper. The queue is shuffled in blocks of 128, and a mirror's done records follow the same blocks, so 1,000 lost tags are only 8 samples. If a fifth of the records are not done,
one such probe in six sees none of them, and the next 16 full claims would win 50,000. A repeated registration grants nothing, has flow control, and carries the history mark that a saved "done" needs.

A member's own duplicates are sent once per request. Once they are an eighth of its wins, each claim also pulls its duplicates out of the backlog through the [index](takeover-index.md).
That search is not made while the source loads, since it would sort the newest keys each time.

## Measured

The loads ran at the same time on separate cores of an otherwise idle 32-core machine, three times. All but `stale` were driven by a script with the same members as the scenario's, and `waiters` had 2,000 training bystanders too. No answer was wrong.
The figures of 0.6.0 in the first table are single runs on a shared machine; its `slow` and `equal` mostly sleep.

| Load | Three runs | What is left to the limit |
|---|---|---|
| `slow` | 183.8, 183.1, 184.6 s, with one release | The fast member waits for the end of the slow one's task. |
| `equal` | 144.8, 145.9, 140.0 s, with 6, 13 and 4 new sessions | The fullest member held 2,900 to 3,500 records where the mean is 2,000, and a last claim is 20 s of training. |
| `waiters` | 1.3 cores while they wait, bystanders included | Finding all 100 million tags contested once took over 8 cores for about a minute. |
| `stale` | 0.79, 0.79, 0.77 million/s | A trace showed 2 million/s during the sweep. The rest was its start: that member's claims of 50 tags were too small a sample, and probably waited for the batch interval. With tasks of 200 records, as the scenario now has, one run on three busy cores gave 1.07 million/s. |

Shorter loads then ran alternately with 0.6.0, three times each, with a lease of 6 s. That machine's host was contended, so its CPU figures are rough.

| Load | 0.6.0 | Now |
|---|---|---|
| `slow` with 7,000 records and a fast member of 400 records/s; the limit is 30 s | No result within 115 s | 36.3, 32.3, 33.4 s |
| `stale` with 1.5 million records: the trainer's longest wait | At least 37, 44 and 45 s; unfinished after 65 s | 0.4, 0.4, 0.3 s; finished after 21 s |
| 500 waiters: server cores in the last 9 s of 44 | 3.1, 3.4, 3.4 | 3.1, 2.7, 0.9. In the first two runs they were still making their first claims. |

Two later runs on three cores of a busy host, one each: `stale` with 1.5 million records skipped 1.12 million/s. And 500 waiters without bystanders, on 12 shards, cost 0.31 server cores, the idle cluster's own included.
The waiters' limit is their renewals and polls, which grow with their number. [Later runs](takeover-goals.md) have both loads at their full size.

**Costs.** Every holder now sees every freed tag, and asks about it, where the later ones used to find the list empty. In `equal` that made 26-30 MB of fingerprints instead of 1, although all claims together had 15-16 million tags instead of 21.
With 50 clients in one process on half of a core, that burst outlasted the 5 s, so the first clients to finish took up to 9,600 records, and `equal` took 171 and 195 s. The search now compares whole blocks when a mirror's
claims expire, which was not enough there. A shard that sent each of many holders only a part of the list would remove the burst; it was not built.

## The checker

The simulator rejects a history in which a client without claims waits for a tag for over 45 s, while the holder submits over three updates without it.
`tests/simulation/test_hoarding.py` shows that it rejects a client that never releases, as in 0.6.0.
