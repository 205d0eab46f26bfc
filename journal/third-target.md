# The third target, and where the time went in 0.6.0

**Target.** 4,000 members and 80 billion tags train all 8 billion parameters of a model, in tasks of an hour, on nine servers in three sites. That is 100,000 records/s, and 8.9 billion parameters/s each way.
The run keeps its speed past a slow server, and its promises when a site is lost or half of the members vanish. The number to optimize stays server CPU-seconds per million trained records.

## The starting point

This is one run of 0.6.0 (ba731284) at the second target's load: 168 million parameters, and 6.67 updates/s. It had nine servers and eleven load machines of 8 cores, 30 to 80 ms apart, on shared hosts.
100 production clients made the tasks of 4,000 sessions, with pre-tagged records and an empty index. The aggregators' times came from temporary tracing. All checks passed, on 21,467 updates and 322 million records.

| | Measured |
|---|---|
| A round of 4,000 updates | 600 s as paced; 378 s at the closed-loop rate |
| The limit | 311 s: the 1,292 GB that servers sent, over their 4,158 MB/s of plain TCP. Without relays and remote reads, 204 s. |
| Download of 110 MB: median, 90%, 99%, last | 2.1, 4.1, 8.8, 21 s. A new member's 401 MB: median 17 s, last 81 s. |
| Upload and acceptance of 45 MB: the same | 2.6, 4.2, 9.3, 20 s |
| Fold of 250 updates: half, 90% and all of the machines | 7.6, 8.7, 9.3 s; at a round's end 16.0, 17.6, 18.7 s |
| Per server | 2.0-2.5 of 8 cores; half of its link; its disk busy 12-18% of the time |
| A slice's time | 62% waiting for updates, 28% encoding and storing, 8% adding |
| Bytes between servers, per byte that members send | 4.56: replicas 2.0, relayed downloads 1.67, reads for folds 0.67 |
| Server CPU-s per million records, without tagging | 87 |
| Why the last were last | Slower machines. 92% of the slowest uploads overlapped a fold. |

The servers mostly wait for their links, so the first steps send each byte once, and then fewer bytes.

## After sampled uploads, slice owners and local downloads

**This is not the full size.** It is `bodega bench --scenario model --duration 20` at cf8432f5, on one otherwise idle machine of 32 cores: 12 million parameters, 4,000 sessions, and 64 production clients that "train" for 0.25 s.
The first two columns have three alternating runs on three nodes. The last is one run on another such machine, with `--nodes 9 --zones 3 --shards 9`. No check failed.

| | 0.6.0 | Now | Now, nine nodes |
|---|---|---|---|
| A round of 4,000 updates | 58-69 s | 40-42 s | 26 s |
| The limit: the measured CPU time of servers and members, over 32 cores | 40-44 s | 30-32 s | 16 s |
| The same for the servers alone | 15-17 s | 5.5-5.8 s | 4.1 s |
| CPU-ms per million parameters: stores; gateways; aggregators; registries (medians) | 6.2; 0.6; 2.6; 1.0 | 1.8; 0.5; 0.5; 1.0 | 1.2; 0.4; 0.3; 0.9 |
| The same for members | 16-18 | 17 | 7.8 |
| A member's wait per task, mean | 0.63-0.80 s | 0.37-0.39 s | 0.15 s |
| Claims' p99 | 75-93 ms | 45-47 ms | 25 ms |
| Publishing a version | | 0.21-0.23 s | 0.16 s |
| A slice's time: waiting; adding; encoding; storing | | | 28%; 20%; 7%; 45% |
| Bytes per parameter up; down | 0.268; 0.657 | 0.010; 0.407 | 0.010; 0.407 |
| Bytes per parameter between servers | About 1.2 on nine nodes | 0.09 | 0.075: versions 0.040, replicas 0.017, relayed uploads 0.008, folds 0.007, cache fills 0.004 |

The benchmark reports no percentiles of transfers, so this table has no tail.

**The bottleneck has moved.** The members' CPU time is now three to four times the servers', and did not fall: a member still encodes every block, and then sends a thirty-second. Downloads are 98% of the members' bytes, and the stores that send them have two thirds of the model's CPU time, although [most of that is not the downloads'](member-model-storage.md#what-was-measured-and-not-built).
Stored versions are over half of the bytes between servers.

**168 million parameters cannot be measured on one machine.** With 24 clients and nine nodes on one disk, the cores waited for I/O 60 to 90% of the time, while that disk wrote at least 600 MB/s. Only 92 updates were accepted, a task waited 18 s, claims' p99 was 2.9 s,
and the shards found no ledger leader for a moment. No answer was wrong. We infer that most writes were the members' local copies of the model, but did not attribute them.
The open question needs separate machines: do these gains hold between sites, with a disk for each server?

## The question for separate machines

Do sampled uploads, slice owners and local downloads hold between sites, and what does the second target's load now cost? What limits the peak, and what does one slow server or an overload cost?
One machine cannot answer it, as the last paragraph shows. The smallest cluster that does is that of the starting point: nine servers of 8 cores in three sites, and enough load machines to encode 25 updates a second.

## On separate machines

[`benchmarks.full_size`](../docs/performance/full-size.md) ran on nine servers and nine load machines of 8 cores. Round trips took 30, 55 and 80 ms between the sites, and 30 ms from the members. Each server had two registry processes and two stores, as in the starting point.
The hosts were shared: up to half of a server's CPU time was stolen, on changing servers, and the tunnels between them carried 240 to 480 MB/s of plain TCP each, 3,326 in all. Each column is one run.

The load differs from the starting point's. It has 216 trainers instead of 100, with corpora of 50 tasks instead of 80, and one is killed each minute. Only nine decode their downloads, since a load machine would otherwise limit the peak.

| | 0.6.0 | A: 62a0aeb3 | B: 29682892 |
|---|---|---|---|
| Has also | | Sampled uploads, slice owners, local downloads | Checkpoints, routing by progress, moves of slices |
| **Server CPU-s per million records** | 87 | 42.5, later 46.3 | 46.6, and 51.2 with the first moves |
| Stores; registries; aggregators; gateways | | 17.0; 13.3; 6.9; 5.2 | 18.2; 14.3; 8.0; 5.6, and supervisors 0.6 |
| Peak, updates/s; a round at the peak | 10.6; 378 s | 24.6; 163 s | 29.9; 134 s |
| Servers' sent bytes at the peak, of plain TCP's | 82% | 74% | 89% |
| Download: median, 90%, 99%, last | 2.1, 4.1, 8.8, 21 s | 1.4, 3.8, 8.1, 18 s | 1.5, 3.2, 6.5, 9.1 s |
| Upload and acceptance: the same | 2.6, 4.2, 9.3, 20 s | 0.43, 0.69, 1.3, 2.3 s | 0.42, 0.65, 1.2, 1.9 s |
| Fold: half, 90% and all of the servers | 7.6, 8.7, 9.3 s | 2.6, 3.6, 4.5 s | 1.0, 1.2, 1.4 s |
| MB/s between servers: updates; versions; folds; caches | | 19; 42; 7; 4 | 19; 1.3; 8; 4 |
| Upload p99; download p99; last server's fold, with one disk at 30 MiB/s | 48 s for uploads | 2.6; 9.4; 7.4 s | 1.8; 6.2; 9.2 s |
| The same with the leader's link at 200 Mbit/s | 26 s for uploads | 3.2; 13.7; 8.6 s | 2.2; 9.5; 11.1 s |
| The same with 5% loss | | 3.1; 21; 8.5 s | 1.6; 6.9; 2.0 s |
| Checks | 322 million records | 183 million. The audit was stopped after 7 minutes. | 138 million |

No check failed, and no fault lowered the rate of updates by more than 1%. B's CPU times include temporary counting of requests.

- **The redesigns hold between sites.** No download or fold read crossed between sites without a fault in A, and the peak is that of the links.
- **In A, the ledger's leader saturated** at 20 updates/s, while half of its CPU was stolen: uploads' p99 was 13 s. That and the idle servers' cost are in [idle-cost.md](idle-cost.md).
- **A's tail was stolen CPU time.** At 15 updates/s, two servers delivered a download in a median of 6 to 8 s, and the others in 1.2 to 2.7 s. `status` blamed eight different servers for packet loss instead.
- **In B, moving slices cost more than a slow owner.** Loading took 21 to 31% of the slices' time under faults or overload, and the CPU time per record rose to 58-69. Stolen time comes and goes within seconds, so slices moved back and forth.
- **Early folds were the largest cost that is not a download.** 530 additions a second each read 13 KB from a store.
- A wrong guess: that the load machines would limit the peak. With stand-ins they used 3 of 8 cores.

## After the first fixes

Run C (106b23e8) had early folds in eighths, shorter logs, cheaper trials, and the changes of [idle-cost.md](idle-cost.md). It ran on other hosts, with 4,323 MB/s of plain TCP, so it differs from B in more than code.
One of them was slow by itself, with a fifth of its CPU stolen and half of the others' bandwidth. The others avoided it for most of the run, so every fault below is a second one.

| Paced, 296 s | Measured |
|---|---|
| **Server CPU-s per million records** | **38.1**: stores 14.3, registries 12.4, aggregators 5.9, gateways 5.3, supervisors 0.3. At the peak 27.1. |
| A round of 4,000 updates | 593 s as paced; 117 s in the closed loop, and 98 s with three times the clients |
| The limit | 70 s: the 300 GB that members download in a round, over plain TCP. With all other bytes, 89 s. |
| Download of 69 MB: median, 90%, 99%, last | 1.1, 1.9, 3.8, 6.6 s. A new member's 360 MB: median 6.7 s, last 15 s. |
| Upload and acceptance of 1.4 MB: the same | 0.38, 0.49, 0.75, 2.4 s |
| Fold of 250 updates: half, 90% and all of the servers | 0.9, 1.0, 1.1 s; the slowest of eight 2.6, 2.9, 2.9 s |
| A server's cores: computing; waiting for its disk; stolen; idle | 9.7%; 0.4%; 3.5%; 86%. At the peak 34%; 2%; 9%; 56%. |
| Its link; its disk | 13% of plain TCP, at the peak 76-90%; busy 6%, at the peak 19-23% |
| A slice's time | 40% waiting for updates, 33% storing, 17% loading after moves, 8% adding, 2% encoding |
| MB/s | Downloads 498, uploads 14. Between servers: updates 19, versions 16, folds 14, caches 3, relays 4. |
| Why the last were last | The slow host had the highest p99 of uploads, and the ledger's leader that of downloads. |

| Fault, for about 65 s | Victim | Updates/s | Upload p99, s | Download p99, s | Median fold, s | `status` named it as slow |
|---|---|---|---|---|---|---|
| None | | 6.74 | 0.75 | 3.8 | 1.1 | The slow host in 2 of 24 polls |
| Disk at 30 MiB/s | The ledger's leader and the active aggregator | 6.85 | 0.76 | 2.5 | 1.3 | 0 of 5 |
| Disk at 200 IOPS | Both | 6.71 | **1.5** | 5.3 | **7.3** | 4 of 5 |
| Link at 200 Mbit/s | The active aggregator | 6.86 | **2.1** | **9.6** | **3.8** | 0 of 5 |
| 5% loss outbound | Both | 6.77 | 0.92 | 3.6 | **3.5** | 0 of 5 |
| One core of eight | Both | 6.75 | 0.88 | 5.4 | 1.3 | 0 of 5 |
| That link, every other 20 s, for 100 s | Both at first | 6.76 | **2.9** | **8.8** | **4.4** | 0 of 8 |
| Two servers are killed, and restart | The last seen holders of both roles | 6.57 | 2.3 | 4.4 | 8.1 | |
| A site is cut off | Both | 6.78 | 1.8 | 4.0 | 4.3 | |
| The same, and a link at 200 Mbit/s | Another server | 6.80 | **1.5** | 3.7 | 1.3 | 4 of 4 |

Bold figures of a slow server miss the goal of 1.5 times the healthy one. A window has only about 440 uploads and two folds.
The capped link was never avoided, and kept its members. It was in the slow host's zone; whether that is the cause was not traced. Loss on a single link was not tried.

| Load | Updates/s | Upload p99; download p99 | Most unfolded updates | Registries' memory on a server |
|---|---|---|---|---|
| 25 offered | 24.7 | 1.1; 8.0 s | 291 | 3.3 GB |
| 216 clients in a closed loop | 34.3 | 1.6; 12 s | 497 | 3.4 GB |
| 648 clients offer 90 | 36.9; 23.6 in the worst 10 s, while they registered; 40.8 in the last minute | 4.1; 37 s | 625 | 5.2 GB |
| Half of the members vanish, at 6.67 | 5.2 over 70 s, while 108 successors download anchors and register | 0.9; 5.8 s | 265 | 4.9 GB |

Downloads fill the links before folds fall behind, so the pacing of uploads never started.
A join of 30 million tags had not finished after 140 s. The benchmark gave its client all tags as one array. On one machine, chunks then cut a join of 10 million from 23.5 to 12.1 s; the large one was not repeated.

No check failed, on 17,370 updates and 256 million records, with 391 finished and 141 killed members.

**Run D** (9b1d5822) used the same hosts with the default of one store per server, and without faults. It took 37.7 CPU-seconds per million records, and 25.0 at its peak of 34.3 updates/s. Downloads took 0.86 s, and 2.1 s at p99. No check failed, on 75 million records.
We had guessed that nine fewer processes would save 2. They saved 0.4, or less, since the code also differed.

## After aligned renewals and new trials

Run E (c46f3f49) repeated run C on other hosts, with 4,620 MB/s of plain TCP and no host that was slow by itself. It also had [aligned renewals](idle-cost.md), [a node's own trials](trials-of-a-node.md) and the [aggregator's lease](site-loss.md).

| Paced, 240 s | Measured |
|---|---|
| **Server CPU-s per million records** | **33.6**: stores 13.7, registries 12.3, gateways 4.0, aggregators 3.5. At the peak 27.9. |
| A round of 4,000 updates | 593 s as paced; 124 s in the closed loop, and 100 s with three times the clients |
| The limit | 65 s: the 300 GB that members download in a round, over plain TCP |
| Download: median, 90%, 99%, last | 1.15, 2.0, 2.9, 4.0 s. A new member's: median 6.8 s, last 7.8 s. |
| Upload and acceptance: the same | 0.34, 0.49, 0.69, 1.0 s |
| Fold: half, 90% and all of the servers | 0.87, 0.97, 1.0 s; the slowest of six 2.7, 3.2, 3.3 s |
| A server's cores: computing; waiting for its disk; stolen; idle | 8.8%; 0.3%; 0.8%; 90% |
| Its link; its disk | 12% of plain TCP, under overload 91%; busy 5% |
| A slice's time | 49% waiting for updates, 40% storing, 9% adding, 2% encoding |
| Why the last were last | The ledger's leader had the highest p99 of downloads, and a host with stolen CPU time that of uploads. |

| Fault, for 60 to 80 s | Victim | Updates/s | Upload p99, s | Download p99, s | Slowest fold, s | CPU-s per million | `status` named it |
|---|---|---|---|---|---|---|---|
| None | | 6.75 | 0.69 | 2.9 | 3.3, or 1.0 without a checkpoint | 33.6 | Nobody |
| Link at 200 Mbit/s | Both leaders | 6.80 | **1.9** | 3.4 | 4.1, with a checkpoint | 39 | 5 of 6 polls |
| Disk at 200 IOPS | Both, until they returned | 6.63 | 1.03 | 3.0 | 1.1 | 37 | 4 of 5 |
| 5% loss outbound | Neither | 6.88 | 0.71 | 3.2 | 3.7, with a checkpoint | 45 | 2 of 5 |
| Disk at 30 MiB/s | Both | 6.80 | **1.4** | **5.1** | 1.3 | 42 | 3 of 5 |
| That link, twice for 20 s | Neither | 6.74 | 0.80 | 3.0 | **7.5**, with a checkpoint | 45 | 5 of 7 |
| A site is cut off | | 6.83 | 0.94 | 3.4 | 1.5 | 49 | Unreachable in 6 of 6 |

The five faults got five verdicts, and no other server got one. Bold figures miss the goal of 1.5 times. During the capped disk, another host had 1.2 cores stolen and the slowest downloads.
With 90 updates/s offered, the run made 39.9, with an upload p99 of 3.9 s and at most 483 unfolded updates. The faults of one core and of killed servers were not repeated.

No record, lease or model check failed, on 189 million records. **The audit failed**, with 284 findings of a `state` blob on too few of its stores.
Equal slices share one blob, and each lists its own receipt stores. The collection of surplus copies knew only one of those lists, and deleted the others' copies. Three copies remained.

## What limits it now

- **The peak is that of the links.** Downloads are 97% of the members' bytes. A round takes 1.4 to 1.7 times its limit, and only fewer bytes per download would lower that limit.
- **The main number met its goal of 35 in one run, and only without a fault.** From 6.7 to 25 updates/s, C's servers went from 3.8 to 10.0 cores. So a record's marginal cost is 23, and 1.5 cores, or 15, do not depend on the load: renewals, heartbeats, polls and probes ([idle-cost.md](idle-cost.md)).
- **In C, a slow host's slices were loaded again and again,** as its verdict ended and returned. E had no such host. Without an injected fault, folds read 13 MB/s instead of 7, and in C the slow host's aggregator used more CPU than any other for a third of the work.

The run with 8 billion parameters is in [eight-billion.md](eight-billion.md).
