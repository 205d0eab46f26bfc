# From 3 to 24 machines

Figures and setup are in docs/performance/scale.md at commit 4c48f5f. At first the rate grew linearly up to 12
machines. Raft heartbeats and 4,000 connections per process never showed in a profile. At 24 the ledger's leader, one
core, was the limit, and past that limit the cluster collapsed instead of levelling off.

| Run at 24 machines | Changes before it | Result |
|---|---|---|
| 1 | The ledger gets processes without shards. All shards together poll its feed 600 times a second, not 2,800. | Never settled. The ledger reached term 8, and shards resigned together because their feed was stale. |
| 2 | Stores learn sessions' owners in bulk; they had asked once per session and store, 96,000 calls in one burst. Updates pass a lane with 192 running and 4,096 queued. Small garbage collector generations. | Never settled, and 3 and 6 machines now collapsed too. |
| 3 | The lane has 1,536 running and refuses nothing in practice. Renewals are relayed in batches. The collector is as before. | 26 million records/s in a closed loop; 35 million/s offered were served. |
| 4 | 50,000 records per update instead of 10,000, and [bounded renewals](scale-reconnection.md). | 67 million records/s. |

Each run took five minutes on 40 machines, so changes went in together and I cannot give each one's own gain. The first
two were made before run 1, because the ledger's process already used 0.96 cores on 12 machines against a mean of 0.62.

**The narrow lane was my mistake.** An update needs several iterations of the loop, which took 0.4 s each, so a window of
192 allowed a few hundred updates a second. The rest were refused and sent again, and the profile showed the leader doing
little but receiving and refusing. A window must cover the rate times the latency at its worst, not its best.

**The limit was then** about 2,000 to 2,700 updates/s. In the leader's profile a third of the event loop's samples
are in sending replies, and the SQLite checkpoint thread is active 40% as often as the loop. Next steps: every store lists
every update, which grows with stores times updates; checkpoint rows could be written in fewer statements; and then
several ledger groups. Real clients, at one update per 30 s, send 133 a second.

## With the faster ledger

With updates relayed through its followers, the ledger took 4,300 to 4,800 updates/s at 0.7 cores, and 24 machines settled 63.8, 68.8 and 61.5 million
records/s on three commits, with 10,000 records per update. That is still only two thirds of linear, because three machines also went from 8.6 to 11.7
or 12.7 million. No process is above 0.82 cores. The closed loop has 4,000 claims in flight at every size, so with more shards each batch is smaller, and the rate is
4 million records divided by the time of a claim, which is 24 to 29 ms even at half load. That is an inference: I did not try more claims in flight.

With a quarter of the tags on disk, three runs gave 9.8, 10.4 and 10.3 million records/s. The index's counter and `/proc/diskstats` agree on about one read per hit.

## Failover on six machines

Longest wait of the probe in seconds, in a closed loop; one run each. The reconnections are at 9 or 10 million records/s offered, and at 16 or 18 million.

| Build | Shard leaders' node: kill, pause, partition | Ledger leader's node: the same | Mass reconnection |
|---|---|---|---|
| Handshakes on threads | | 12.6, -, 6.6 | -, 22; over 200 leases expired |
| Bounded retries | 3.6, -, 5.0 | 4.5, 12.6, 10.5 | 4.5, 10; about 400 leases expired in each |
| Ledger time held in a reconnection; redirects held in an election | | 5.5, 4.3, - | over 36; no lease expired from here on |
| Late requests refused | 4.7, 2.5, 2.9 | 6.0, 7.3, 11.9 | 39, 26 |
| The same with followers spread over all machines; not kept | 5.7, -, - | -, 4.2, 9.4 | |
| Ledger processes without shards | -, 4.7, - | 3.1, 5.8, 6.5 | 3.3, 1.5 |
| The same, final commit | 1.7, 4.2, 9.4 | 3.6, 7.2, 4.7 | 1.9, - |

The same fault varies twofold between runs, so only the last column is clear. Where a shard fault has no figure in the second and sixth rows, the load had started late:
it waits for balanced leaders, which the other load machines' connections postpone. That also spoiled one run of the final commit, which I repeated.

**A queue without a deadline.** After a reconnection the ledger's leader left six successive attempts of the probe unanswered for 5 s each, and the load took 60 s longer than planned to settle.
Requests start at most 128 per iteration, in order, so I concluded that this queue had grown past the timeout and was running only calls that had been given up. It now refuses a request after 1 s,
except a renewal. The load then settled in 25 s, but the probe's stall was as long: it was now refused twenty times instead of ignored.

**The shard beside the ledger.** In the traces, the longest stalls were all on the one shard whose process also led the ledger and received every client's renewals. I tried processes
without shards, and reverted it after one round, because single faults looked the same (3.5 to 6.6 s against 4.3 and 5.5) and three machines lost 6% of their peak. The next round's 12 and 39 s stalls brought it back, from 30
processes up. It costs six machines 8% (23.1 against 25.0 million records/s). A cluster of 30 to 59 processes that already has a shard per process keeps its placement.

**Spreading the followers.** Placement forms triples of machines, and one survivor usually wins five or six of the six elections, which fills its eight cores. Spreading the followers over
all machines changed nothing, because each shard still lands on a process that already leads one, and a closed loop piles its clients up there. Triples also lose data to fewer combinations of failures, so they stay.

**What remains** of a stall: the election, 1.2 to 1.7 s; loading 1 to 3 million open claims on a saturated machine, 1 to 2.6 s; and 2 to 3.5 s in the queue. One election took 5.5 s, with both
survivors answering "not the leader"; I did not find out why. Not tried: two shards per process, so that a takeover adds half a process's load and half the claims.

**Niceness does not reach across processes here.** These kernels have `sched_autogroup_enabled`, and each server process starts its own session. During a reconnection every process got about 0.85 cores, of which
half were handshakes, so raising the priority of the ledger's handshakes would probably not help either.

## Three commits on the same machines

The peak had fallen by a third after 4c48f5f, but on other machines. These runs share theirs: eight cores each, 4,000 sessions in a closed loop for 20 s, every answer right and no lease lost.
A fixed Python loop took 0.20 to 0.59 s on the servers, and varied twofold on one machine between runs. Million records/s, with each server's CPU utilization in percent:

| Servers | 4c48f5f | 12c6ecb | 1fed209, first run | 1fed209, second run |
|---|---|---|---|---|
| Triple A | 11.7 (91, 86, 90) | 10.7 (93, 87, 92); 11.3 (92, 81, 87) | 8.4 (95, 74, 95), a few commits earlier | 10.1 (85, 89, 91) |
| B | 10.8 (92, 90, 86) | | 7.4 (91, 74, 93); 3 elections | 7.3 (90, 72, 93) |
| C | 9.4 (91, 90, 90) | | 6.3 (93, 80, 90) | 6.1 (95, 58, 96) |
| D | 10.4 (90, 89, 92) | | 7.6 (93, 84, 94) | 6.7 (85, 91, 91) |
| E | 9.0 (85, 89, 93) | | 4.2 (84, 81, 90); 4 elections | 2.7 (60, 59, 94); 6 elections |
| F | 11.0 (87, 90, 88) | | 6.3 (66, 67, 83); 5 elections | 5.3 (82, 65, 90) |
| 24 machines | 59.0 (55 to 88, median 76) | | 42.5 (67 to 92, median 79) | |

One of the twelve load machines failed in the run of 4c48f5f on 24. Its first run on A is left out, because the load started late.

- **Last time the cause was probably the machines.** On the same three, the gateways of 12c6ecb cost 3 to 9% of the peak, not a third.
- **1fed209 is slower than both, and the cause is only partly known.** Its median is 6.5 million against 10.6. Four of its twelve runs had elections without a fault, where the older commits had none. I did not
  keep the servers' logs; a machine that reports a defect under saturation would look like that. On one machine with 700 sessions, one run each, two more causes showed. The gateways cost 0.88 CPU-s per million
  against 0.30, while members were still opening connections. And the registries cost 1.54 against 1.19, but 1.35 with the detection of racers switched off, so it seems to take ordinary members for racers.
- **Scale-out** is 70% of linear for 4c48f5f, and 82% for 1fed209. The latter is no gain, since its base is lower. On 24 machines no process exceeds 0.82 cores, and the busiest machines are at 90%: a closed loop gathers
  at the slowest machine, and shards are placed without regard to speed.
