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
| `waiters`: under 0.5 server cores | 0.39 for the whole cluster, in one run of 2,000 waiters with 2,000 records each, on four cores of a busy host | **Not measured with 50,000 records each:** one run was stopped after 144 s, and one on 32 idle cores after 330 s, both before their end. |
| `stale`: a million records skipped per second, 80 ms away | 1.08 million in one run, which took 89 s; 1.07 and 1.12 million on three cores of a busy host | Three runs on six cores gave no figure within their 80 s. |
| A join of 50 million against an index on disk: twice its reads | [1.7 times](registration-sweep.md#a-sweep-waited-for-members-that-never-came) for three joins of 9 million through a failover. [One of 20 million](large-join.md), with 180 ms per request, took 10-14 s on six cores, and 22 s through a failover on four cores of a busy host. Its 4 million hits would take 25 s as separate reads; sweeps share them. | Not run with 50 million |
| The whole job: twice its limit | **2.7 times** | 18.3 s. The members' CPU time is [spread over many small parts](where-the-time-goes.md#the-members-cpu-time), and a quarter of the cores wait for verdicts. |
| A default shard count for four times the servers, if it costs under 10% | **[Not adopted](shard-count.md): 14%** | Each claim goes to one shard. `node add` and `init` have their messages. |
| K83 | Closed | |
| K85 | **Open** | [A longer deferral](k85-mass-reconnection.md) would delay takeovers by minutes on poor links. |
| K102 | 8-10 s for 50 million records with the tag cache; **104 s** without | [Every record must be tagged again](k102-takeover-after-restart.md), which takes 385 CPU-s with the OPRF. |
| Passages: 1.5 times the servers' CPU time of records | 1.25 times with 6 shards; **1.6-1.7** with 48 | [One grant and one acceptance per shard and task](passage-claims.md#done-claims) |
