# The goals for takeovers, waiting and joins

`benchmarks/takeover_goals.sh` runs the loads that are named in backticks, with 4,000 members. A figure comes from an otherwise idle 32-core machine unless its row says otherwise. No run had a wrong answer.
The five loads from `large-kill` to `holders-2000` ran once each, on 26 of those cores, while a join used the other six and the same disk.

| Goal | Measured | For a miss: the limit, and the cause |
|---|---|---|
| `outage`: longest takeover of 15 s; 1 GB of notices | 14.2 s; 2.4 MB, in one run. [Three earlier ones](notices-to-holders.md#result) took 9.8-11.6 s. | |
| 30 million freed tags and six survivors: 15 s | 6.3-7.2 s | |
| `large`, 180 million freed tags with the index on disk: 30 s | 25.7 s in one run, before the [holder cache](holder-cache.md) | |
| `large-kill`, the same with that cache and a killed server: 30 s | 16.6 s. The new leaders read 1.7 GB, and the caches had 485 MB. The index had about 250 million entries; [80 billion are calculated](holder-cache.md#measured). | |
| `outage-kill`: 30 s | 12.7 s, and 14.2 s in an earlier run | |
| `holders-5`: 30 s | 16.2 s, for 600,000 tags with four live holders; 10 MB of notices | |
| `holders-50`: 30 s | 13.7 s, for 60,000 tags with 49 live holders; 12 MB | |
| `holders-2000`: 30 s | 8.8 s, for 2,000 tags with 2,000 live holders; 15 MB | |
| All known holders dead | 3.1 s with 600 members | |
| A holder that registers after the grant | Every survivor of these loads does. | |
| The index: under 34 B per tag and replica | 29.5-30.2 B with a third shared, in part calculated | Exceeded from 1.6 holders per tag, since each takes 9.4 B |
| A slow mirror: 220 s | [183-185 s](moving-claims.md#measured) | |
| Equal mirrors: 150 s | 140-146 s | |
| `waiters`: under 0.5 server cores | **0.56** for the whole cluster, in one run of 2,000 waiters with 50,000 records each, while `stale` used six other cores | The figure includes the idle cluster; 100 waiters cost 0.16-0.18 on a busy host. The takeover that follows [had not ended after 220 s](#why-waiters-and-stale-took-so-long). |
| `stale`: a million records skipped per second, 80 ms away | 1.08, 1.11 and 1.12 million on six cores, while `waiters` used the others | |
| A join of 50 million against an index on disk: twice its reads | [1.7 times](registration-sweep.md#a-sweep-waited-for-members-that-never-came) for three joins of 9 million through a failover. [One of 20 million](large-join.md), with 180 ms per request, took 10-14 s on six cores, and 22 s through a failover on four cores of a busy host. Its 4 million hits would take 25 s as separate reads; sweeps share them. | Not run with 50 million |
| The whole job: twice its limit | **2.7 times** | 18.3 s. The members' CPU time is [spread over many small parts](where-the-time-goes.md#the-members-cpu-time), and a quarter of the cores wait for verdicts. |
| A default shard count for four times the servers, if it costs under 10% | **[Not adopted](shard-count.md): 14%** | Each claim goes to one shard. `node add` and `init` have their messages. |
| K83 | Closed | |
| K85 | **Open** | [A longer deferral](k85-mass-reconnection.md) would delay takeovers by minutes on poor links. |
| K102 | 8-10 s for 50 million records with the tag cache; **104 s** without | [Every record must be tagged again](k102-takeover-after-restart.md), which takes 385 CPU-s with the OPRF. |
| Passages: 1.5 times the servers' CPU time of records | 1.25 times with 6 shards; **1.6-1.7** with 48 | [One grant and one acceptance per shard and task](passage-claims.md#done-claims) |

## Why `waiters` and `stale` took so long

Both loads had been stopped at timeouts without a figure, after 330 s and 80 s.

`stale` was the benchmark's fault. It measures for 3 s after a first task of 40 s, and then waited for the end of a second such task. A stop now ends that task, and a run takes 56-60 s instead of 89.

`waiters` printed its figure only at the very end, and killed the holder at a fixed 120 s. It now logs the figure, after 87 s at full size, and kills the holder then. The rest is the product's: all waiters take over the same 50,000 records.

| Waiters | Cores | Until all have found every record contested | Server cores while they wait | From the expiry to the end | Limit of that, at 50 records/s each | Sessions closed early |
|---|---|---|---|---|---|---|
| 100 | 4, busy host | 27 s, which is the schedule of the joins | 0.18 | 90 s | 10 s | 71 |
| 600 | 4, busy host | 57 s | 0.28 | 117 s | 1.7 s | 448 |
| 600, with `min_update_records=1` | 4, less busy | 46 s | 0.29 | 48 s | 1.7 s | 3 |
| 2,000 | 26 | 39 s | 0.56 | Over 220 s | 0.5 s | |

Each row is one run. Joining and waiting grow no faster than the waiters. The takeover has two slow parts:

- **Uneven shares.** In another run of 100 waiters, every record was won within 4 s, but eight members won 20,000 of them, up to 4,166 or 83 s of training each. A surplus moves only after a task of 30 s, and that took two further rounds. Wins of 4,166 records, which is one whole shard, recurred with 600 waiters; which rule grants them was not traced.
- **The last records.** With 2,000 waiters, 49,851 were trained about 105 s after the expiry. Then none of the other 149 was trained for at least 84 s, while the servers used 3 cores and the members 8. When the run was stopped, 21 remained. The likely cause is the [minimum of 100 records](minimum-update-size.md): members that each hold a few release them, and every release makes 2,000 members claim again. The two runs of 600 support this, but it was not traced at full size. In the simulator, 12 to 75 mirrors that divide 150 records finish in 17-21 s, so it does not show there.
