# Routing by observed progress

**Problem.** On nine machines, a dead server cost seconds, and a slow one stalled everyone. With 0.6.0, one disk at 30 MiB/s raised the uploads' p99 from 9 s to 48 s, and one link at 200 Mbit/s made a download take 67 s.
Replication kept a peer for as long as it progressed at all, and the detectors each looked for one symptom: slow syncs, or retransmissions.

**The limit.** Eight servers have room for the ninth's work, so a steady fault need cost nothing. What remains is its onset: a transfer that has begun at the slow server loses the time until it moves.

The trials below have since been [replaced](trials-of-a-node.md), together with the check of retransmissions. Racing is unchanged.

## Design

Downloads are 98% of the members' bytes, and a member makes one per task. So it has nothing to compare a server with, and its own link is usually the bottleneck. Servers exchange copies and fold reads all the time. They therefore measure, and members only follow the defect reports that 0.6.0 already obeys.

1. **Racing** (`transport/progress.py`). A caller compares each transfer with what the other stores of that zone need per byte, and repeats one that lags. This covers the onset, and a bad link between two servers.
2. **Trials** (`store/trial.py`, `store/slow_node.py`). An overdue call makes two neighbours time the same work at that store and at each other. If it loses both, its whole node reports a defect, and members, leaderships and slices leave.
3. **Naming.** The trials go on after the load has left. A node that was only busy passes them and gets its work back. Only one that still fails is named by `status`.

[failures.md](../docs/failures.md#slow-servers) has the thresholds.

| Option | Verdict |
|---|---|
| Passive measurement alone | Rejected on paper. Once a server is avoided it has no work, so nothing shows whether it is still slow. That is why `slow_disk` cleared with the cap still on. |
| Trials all the time | Rejected on paper: 12 MiB per server every 2 s is a tenth of the target's traffic. |
| Each member races a second gateway | Rejected on paper. It needs a second handshake and halves a slow member's link, for every member. |
| An entry store that forwards without a copy | Not built. A member that reaches only the slow server is told to avoid its store, and the gateway's relay is that forwarding. A second path would save only the 2 s until the verdict. |
| A rule per symptom, for the link's rate, incoming loss and CPU time | Rejected. Each needs its own way to tell load from a fault. |

## Wrong guesses

- **A stale reference is no evidence.** The first version repeated any call that took three times the recent cost, or 1 s without a reference. Twelve uploads to equally saturated disks then wrote 2.9 copies each instead of 2. A repetition now needs another store that has finished such work *since the call began*. Reads are exempt after 1 s, because a cache fill is often a store's only read.
- **A factor of 3 was too small** for that evidence: queues of three calls are common on equal disks. With 5, a simulated load on all disks or links repeated nothing in 11 of 13 runs, and one of about 64 copies in the other two. So "none" is not reached exactly. In a fourteenth run the older check of syncs reported a defect.
- **Subtracting round trips flattered the reference.** A busy event loop lengthens pings too, so a healthy store appeared to reach 800 MiB/s and convicted its neighbour. A reference now gets no allowance for slow start, and within a zone nobody gets any. A first ping through a saturated link had also hidden the fault, and made one trial take 3.5 s.
- **One stall decided trials,** in both directions: it acquitted a disk at 30 MiB/s, and convicted a healthy store behind one lossy link. The slowest step now counts little, and both observers must find the same resource slow.
- **A ratio of 3 for the first verdict** moved the load off the busiest of six equal servers in one of ten simulated runs. It stays 4.
- **`status` blamed the peers** of a slow link for their retransmissions to it: up to six healthy servers in one run here, and eight on separate machines without any fault. The metric now omits the worst peer, and is shown only while the process's own check reports the loss.
- **Trials cost more on real machines.** Their TLS echo is bound by the CPU there, at 20 to 100 MiB/s, so the reference was nearly always measured too. Two stores per node ran 2.2 trials per second in all at 25 updates/s. The 8 MiB of an idle disk's trial also passed its 30 MiB/s throttle, probably as a burst, so that disk was avoided but not named. And with a ratio of 2 for staying away, three hosts with stolen CPU time were avoided for minutes, while the others' links were full.
  Now one store per node runs trials with half the echo, later disk trials write up to 48 MiB, staying away needs a ratio of 3, and a hold lasts at most 60 s.
- **A trial that could not run counted as passed.** After the loss of a site, one more suspect peer left too few for the rule that half must remain, so a slow server lost its name and got its work back. That rule now applies only to the first verdict.
- **The slowest links were not found.** At 1 Mbit/s, pings timed out, and the failure detector aborted the trial's own calls: the server was neither avoided nor named in 25 s. Those calls now bypass the detector, and the same case was named after 17 s (one run each). Its onset still costs more than an outage: an upload p99 of 5.1 s against 1.2 s, and 85% of the updates/s against 97%.
- **The load does not always leave.** In the simulator, 30 members with one address filled a healthy server's link, and `status` named it. The bytes that its gateway relays during a trial now count towards its rate for naming.
- **Trials made the check of syncs relapse.** Their writes were the only load of an avoided disk, so its symptom came and went, and each return doubled the hold. A return now doubles it only if the process had no other defect.
- **An old refusal is no evidence either.** Starting stores refuse the initial version, and the aggregator named them as `suspects` in its uploads for 10 s. When that covered a whole zone, the next version had no copy there, and a cache fill crossed zones. An upload now names a store only for 1 s after its own refusal. Naming none made the stores race and resend differently at a start, which failed four simulated tests; those failures were not all traced.

## What was deleted, and what stays

The cache fill's own hedge timer is gone, and one suspect server no longer demotes its zone. With that rule, a slow link had raised its two healthy neighbours' median upload from 0.4 to 1.1 s.

The checks of syncs and retransmissions stay. They cover a cluster at version 5, machines without a store, and a run without transfers. A member's hedge after 5 s stays for the same reasons.

## Results

### Every slowdown, on one machine

`bodega bench --scenario slow-server --parameters 8000000 --active-members 36 --sessions 256 --duration 30` (60 when flapping), **one run each, on four cores of a busy machine**, with the disks' images in memory. At that size the disk has 1.4 MiB/s and the link 9.5 Mbit/s.
Before is 9b9923e6. After is 8720b846, which also moves a reported node's slices and active aggregator, and has the trials' earlier parameters. The leader's node was also the active aggregator's, so `leader` stands for both.
A phase has about 200 uploads, so its p99 is the third slowest, and always includes the onset.

The machine was busier during the later runs. The healthy p99 of uploads was 0.17-0.22 s before and 0.22-0.45 s after, which flatters the ratios, so the table has seconds too.

| Case | Updates/s | Upload p99, s | The same after 10 s | Download p99, s | Fold p99, s | After, over healthy: upload; download; fold; claim | Named after, and share of later polls | Healthy servers blamed |
|---|---|---|---|---|---|---|---|---|
| `iops:leader` | 101% → 98% | 0.21 → 0.49 | 0.22 → 0.38 | 0.19 → 0.51 | 0.21 → 0.36 | 1.4; 2.0; 1.2; 1.1 | no → no | 0 → 0 |
| `link-loss:leader` | 96% → 98% | 0.29 → 0.51 | 0.31 → 0.45 | 0.22 → 0.33 | 0.55 → 0.72 | 1.4; 1.3; 2.3; 1.3 | no → no | 1 → 0 |
| `loss:leader` | 99% → 100% | 0.53 → 0.43 | 0.33 → 0.43 | 0.24 → 0.24 | 0.69 → 0.35 | 1.2; 0.9; 1.1; 1.5 | no → no | 3 → 0 |
| `cpu:leader` | 94% → 94% | 2.09 → 1.86 | 0.69 → 0.68 | 0.53 → 0.45 | 0.98 → 1.40 | 5.3; 1.7; 4.5; 1.4 | 5 s, 6% → 25 s, 100% | 1 → 0 |
| `disk:leader` | 96% → 98% | 1.52 → 0.50 | 0.57 → 0.30 | 0.55 → 0.33 | 0.95 → 0.70 | 1.4; 1.3; 2.3; 1.1 | 4 s, 14% → 9 s, 100% | 0 → 0 |
| `link:leader` | 55% → 98% | 28.49 → 1.03 | 20.65 → 0.58 | 1.99 → 0.40 | 1.83 → 0.25 | 2.9; 1.5; 0.8; 1.2 | no → 10 s, 100% | 6 → 0 |
| `outage:leader` | 96% → 98% | 0.56 → 0.99 | 0.18 → 0.26 | 0.21 → 0.37 | 1.51 → 0.23 | 2.8; 1.4; 0.7; 0.9 | no → no | 0 → 0 |
| `disk:follower` | 98% → 98% | 0.76 → 0.44 | 0.26 → 0.38 | 0.20 → 0.44 | 0.92 → 0.50 | 1.0; 1.0; 1.2; 1.1 | 12 s, 15% → 7 s, 100% | 0 → 0 |
| `link:follower` | 64% → 100% | 24.14 → 0.43 | 15.24 → 0.40 | 16.21 → 0.37 | 0.96 → 0.34 | 1.0; 0.8; 0.8; 0.8 | no → 6 s, 100% | 4 → 0 |
| `disk:leader:site-lost` | 97% → 100% | 2.34 → 1.06 | 1.68 → 0.19 | 0.35 → 0.55 | 0.39 → 1.89 | 6.2; 3.1; 11.4; 6.3 | no → 5 s, 100% | 0 → 0 |
| `link:leader:site-lost` | 73% → 101% | 13.52 → 0.58 | 6.12 → 0.22 | 4.90 → 0.20 | 9.18 → 0.39 | 4.3; 1.6; 1.3; 12.5 | no → 15 s, 100% | 3 → 0 |
| `disk:leader:flapping` | 93% → 97% | 1.66 → 0.30 | 1.65 → 0.17 | 0.65 → 0.16 | 0.65 → 0.53 | 1.4; 0.7; 2.1; 1.1 | 7 s, 3% → 3 s, 65% | 0 → 0 |
| `link:leader:flapping` | 79% → 98% | 11.01 → 0.74 | 10.40 → 0.20 | 0.70 → 0.20 | 3.40 → 0.51 | 3.4; 0.9; 2.0; 1.1 | no → 8 s, 58% | 4 → 0 |

A phase counts only about 200 updates, so differences of 3% are noise. A flapping fault is absent for a third of its phase. Repetitions were at most 25 MiB per phase, and 0 to 4 MiB in healthy ones.
No check failed after the change. Before it, the model's replay exceeded a tolerance that ignored the momentum, as it did without any fault; that was the check's error, and is corrected.

**The goal of 1.5 times is missed** where the onset is in the percentile. The verdict takes about 2 s: 0.2 to 1 s until a call is overdue, and two trials of 0.6 s. A member's transfer that has begun at the slow server waits for that, and a healthy one takes only 0.2 s here. Cutting the server off costs about as much.
**A tenth of a core is found late,** after 20 s. We infer that a trial's few milliseconds of CPU time often fit into one period of the quota. **Loss of 5% and 200 IOPS are not named**: at this load they leave the trial above 50 MiB/s, or start none.

### Routing by itself

The same scenario with `--active-members 30 --duration 13`, on 9b9923e6 with and without only these changes, alternately on an otherwise idle 32-core machine, four clusters at a time.
**Three of the six runs exceeded their time limit** and gave no figures: one before and two after, the last on a host that withheld half of the CPU time. There, the older rule on syncs named a healthy server. That leaves two runs before and one after.

| Case | Updates/s | Upload p99, s; healthy 0.11-0.15 | The same in the second half | Download p99, s; healthy 0.07-0.11 | Named after, s |
|---|---|---|---|---|---|
| `link:leader` | 52-63% → 90% | 11.5-11.8 → 0.56 | 5.3-6.3 → 0.12 | 0.28-1.55 → 0.11 | Never → 9 |
| `link:follower` | 56-62% → 97% | 11.4-11.5 → 0.98 | 5.0-5.1 → 0.13 | 5.7-7.0 → 0.11 | Never → 9 |
| `disk:leader` | 92% → 94% | 1.2-1.4 → 0.92 | 0.12-0.14 → 0.11 | 0.13-0.25 → 0.20 | 6 → 8 |
| `disk:follower` | 91-95% → 96% | 0.85-1.25 → 0.27 | 0.12-1.23 → 0.17 | 0.09-0.13 → 0.08 | 5-8 → 10 |

A phase this short has only 87 updates, so its rate is imprecise and its p99 is the onset.

### Nine machines

One run each of the [full-size load](../docs/performance/full-size.md), at 168 million parameters and 6.67 updates/s, with the trials' earlier parameters. Other changes lie between the two as well. The rate of updates held in both.

| Upload p99; download p99, s | Before (62a0aeb3) | After (29682892) |
|---|---|---|
| Healthy, with CPU time stolen on three hosts | 1.3; 9.2 | 1.2; 6.5 |
| One disk at 30 MiB/s | 2.6; 9.4 | 1.8; 6.2 |
| 5% loss at one server | 3.1; 21 | 1.6; 6.9 |
| The leader's link at 200 Mbit/s | 3.2; 13.7 | 2.2; 9.5 |

Server CPU time per million records rose from 42-48 s to 47-69 s, from the trials and from moving slices after each verdict. The cheaper trials followed that run.

## Not covered

- A gateway on a machine without a store has no trial.
- Two servers of one zone that become slow at the same moment acquit each other, and so does a whole slow zone. Only racing helps there.
- Short pauses (K883). The slow store starts its trial while it runs, and the trial ends before the next pause, or discounts it as one stall. With a server stopped for 0.4 s of every 0.5 s, the uploads' p99 stayed at 1.1 s, against 0.2 s without that server. A gateway that is slow by itself is in no trial, and cost the same.
- A slowdown by less than a factor of 4, or to no less than 50 MiB/s, moves no member and is not named.
