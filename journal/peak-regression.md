# Why the peak fell after 12c6ecb

With 4,000 sessions on three machines, [1fed209 settled 6.5 million records/s](scale-out.md) where 12c6ecb settled 11. Two causes showed in the servers' logs and profiles:
false reports of packet loss, which are now rarer, and the warm successor, which stays. **The peak is still about 18% below that of 12c6ecb.**

## Three machines

Two sets of three servers with eight cores each, 18 shards, a closed loop of 20 s. Every answer was right. Each figure is one run, in million records/s; * marks a run with a reported defect.
Identical runs differ by up to 30%, so the gains are rough. Six more runs are left out, because their load started 13 s or more late.

| | Set A | Set B | Median |
|---|---|---|---|
| 12c6ecb | 7.8, 7.0 | 8.4, 7.8 | 7.8 |
| 83653da | 4.3* | 7.0* | |
| The same without the detection of racers | 6.3* | | |
| Loss must show in three consecutive intervals (ce1967c) | | 5.2* | 5.7 of these four |
| No report above 4 MiB/s | 7.1, 6.5 | 6.0*, 5.8* | |
| And none from a store beside registries | 8.7 | 6.3 | 6.4 of these six |
| Not kept: the 4 MiB/s rule without a warm successor | 8.1 | 7.3 | 7.7 |

### Congestion was reported as a defect

A saturated machine retransmits 8 to 25% of its segments, at times for 6 s without a break. Its processes reported `packet_loss`, and for 20 s their members and leaderships moved to the
other two machines, which were saturated too. Every election without a fault followed such a report. No run reported a slow disk.

During that congestion the gateways sent 12 to 79 MB/s and most registries 4 to 23. So an interval now counts as lossy only below 4 MiB/s. A store sends under 2 MB/s at this load
and made the next false report, so it leaves the verdict to its node's registries and gateway.

I had calculated that TCP cannot sustain 4 MiB/s under random loss. **That was wrong for these machines' 60 kB packets.** With 25% loss injected at peak load, in one run, five registries reported after 1.5 to 3 s,
the sixth after 7.5 s, and the gateway, which still sent 7 to 21 MB/s, after 11.5 s. The rate condition is therefore dropped once a process learns that another one on its node reports a defect.
A gateway is connected to all registries, so it always learns that; a registry may not. Only the simulator has tested this last change.

False reports remain possible. In one run, congestion slowed three registries below the threshold, and four leaderships moved.

### The warm successor

[A successor](leader-warm-up.md) allocates a claim table's pages, and again after each 20% of growth. `RowTable.clear_rows` had 12 to 20% of the samples in four of six profiles of registries, against 3 to 7% in four of 12c6ecb.
A table of 2 million rows usually took 0.1 to 0.2 s, and one of 4 to 5 million 0.8 to 2.1 s. Without the successor's table and cached index, the peak equals that of 12c6ecb.

I kept both, because they shorten a failover at this load by seconds. The allocations should end when the open claims stop growing, which takes most of a 20 s run. I could not confirm that:
three consecutive phases gave 8.7, 7.5 and 5.6 million on set A, and two gave 6.3 and 5.2 on B. **That decline is unexplained.** The median latency fell on A while the p99 rose, so sessions probably gather
at a few slow shards. The only run of 12c6ecb with two phases gave 8.4 and 9.1, and that of 83653da 4.3 and 6.9. The next suspect is index maintenance, which now waits for the scheduler up to three times as long.

## 96 sessions on one machine

`bodega bench`, alternating, on six cores of a host with a load average of 23 to 40. CPU-s per million records, median and range. Nothing was changed for this case, and the goal of 1.1 is still missed.

| | Runs | All | Registries | Gateways | Stores |
|---|---|---|---|---|---|
| 12c6ecb | 5 | 2.05 (1.94-2.15) | 1.46 | 0.37 | 0.23 |
| Now | 5 | 2.42 (2.23-2.80) | 1.64 | 0.48 | 0.30 |
| Without standby connections | 3 | 2.36 (2.33-2.37) | 1.66 | 0.40 | 0.30 |
| Also without the self-check | 3 | 2.32 (2.12-2.37) | 1.63 | 0.39 | 0.29 |

Three more runs each, on four cores, gave medians of 1.96 for 12c6ecb, 2.35 now, 2.21 without standbys, and 2.08 (2.06-2.26) without the warm successor either.
The 192 handshakes of the standbys fall into the 12 s of measurement, and a member pays for them once. The stores' 0.07 is unexplained: their profile has no new peak.

## Wrong guesses

- **Ordinary members are taken for racers.** Since aefaa1a, at most 2,000 of a run's roughly 200,000 claims were treated as bulk.
- **Standby connections lower the peak with 4,000 sessions.** In the slowest run, nearly all were open before the load began.
- **The transport's new work per request.** In a tight loop a claim's pass through the credit pool takes 7 µs, and its two times with their context variable 2 µs. The servers spend over 1,500 µs on it.
