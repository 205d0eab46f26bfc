# Trials of a node

**Problem.** In [run C](third-target.md#after-the-first-fixes) on nine machines, a server whose link had 200 Mbit/s was never avoided, and `status` named four of five kinds of slow server in none of their polls.
Repeated pauses and a slow gateway were not found at all (K883). [Routing by progress](routing-by-progress.md) has the design that this replaces in part.

## Causes

They come from the servers' logs of that run, and from `bodega bench --scenario slow-server` with round trips of 30 to 80 ms.

| Symptom | Cause |
|---|---|
| The capped link kept its members. | A trial compared two *paths* from one observer: to the store, and to one neighbour. Its zone's other slow server was either the reference, or was replaced by a distant store, whose rate over 4 MiB is that of TCP's slow start. Both acquit. With namespaces, the second slow link of a zone was likewise never avoided. |
| Even without that, it was marginal. | The echo sent and received in turn over TLS. Healthy stores reached 81 to 117 MB/s, and the cap allows 25. The verdict needed a ratio of 4. |
| Work moved back and forth. | The check of retransmissions fired instead, in each process separately and for 20 s: four times on that server within 70 s. Its gateway, which alone moves members, reported it for 20 s. |
| The slow host's verdict ended and returned. | It had 12 verdicts in 22 minutes, and most came back within 25 s. A hold was at most 60 s, and two passes in a row stopped its extension. |
| A disk at 30 MiB/s was avoided, but not named. | Inferred, and reproduced in the simulator: a throttle that lets a second's bytes pass at once gives 80 MiB/s over 48 MiB. |
| Loss, pauses and a lack of CPU | A trial took milliseconds, discounted its slowest step, and ran in the store alone. |

## The rule

**A node measures itself, and compares the result with what nodes of any zone measure of themselves.** Every symptom only starts such a trial. [failures.md](../docs/failures.md#trials) has the tests and the thresholds.

- A link is measured to three peers at once, so the sum is the node's own limit, whatever two neighbours do.
- The stalls of small calls are one measure for loss in either direction, queues, pauses and a single slow process. The CPU time of both ends is subtracted, so a busy process has none.
- The other traffic of the node's disk and the machine's link is added to a trial's rate. Without that, a run of 8 billion parameters on 72 servers had 158 verdicts of the old trials in 23 minutes and no injected fault, 114 of them on disks. The sum has been tested only in the simulator and for real slowdowns, not in such a run.
- One node has one verdict. Each return of a confirmed slowdown doubles its hold, and quadruples the passes that clear its name.
- A trial involves four peers and three references. Nothing runs without a symptom, so 100 servers cost no more per node than nine. No test depends on the size of the model.

| Option | Verdict |
|---|---|
| Keep the observers, and correct for the distance | Rejected on paper. The allowance for slow start was already a guess, and a zone of three has no second healthy observer. |
| Send and receive at once | Rejected on paper. It halves a healthy store's rate, which its CPU limits, and not a capped one's. |
| Keep the check of retransmissions as a fast path | Deleted. It sampled 32 sockets twice a second in every process, and its verdicts caused the moves above. A cluster at version 5 therefore does not avoid a lossy server of this release. |
| Keep the check of syncs | It stays only for a sync of 1 s and for hung reads, which no trial can measure or should wait for. At 0.25 s it blamed one of nine equally loaded simulated disks. |

## Wrong guesses

- **Trials are harmless under overload.** With every simulated process saturated, each node's trial made three others flood their links too. Rates varied a hundredfold, healthy nodes were avoided, and stores missed pings: 8 of 10 seeds failed.
  With busy references refusing, 3 failed. None did once a window stopped growing at a queue, and a busy node asked its references first.
- **A mean delay of 3 ms is rare.** A distant peer gets six calls in a test, so one stall of 60 ms is a mean of 10. Seven healthy nodes were avoided while a cluster started on four busy cores, five of them for delays. Stalls must now fill 35% of the test, and the node measures again while its references do. The next start had one such verdict, on a link.
- **A reference may stop at the sufficient rate.** It then reported 54 MB/s of its 150, and acquitted a link at 23. The caller now names the rate that it needs.
- **The second half of the bytes is steady.** Behind a full inbound link, replies came in a bunch, and a link of 2 MiB/s measured 9. The half now also covers half of the time.
- **A fixed amount of work measures the CPU.** With a tenth of a core it took seconds, and the verdict came after 16 s. With a time limit it came after 6.
- **A late ping may be the fault of either end.** Testing both made all nine nodes run a trial for one slow server. A node now tests itself only if two others are late.
- **A timer is late during pauses.** One with a period of 1 s is restarted when the process resumes, and so never meets a pause that repeats every 0.5 s. The gateway's timer has three periods.

## Results

`bodega bench --scenario slow-server --parameters 4000000 --active-members 36 --sessions 128 --duration 25`, **one run each, on four cores of a busy machine**, with the disks' images in memory. At that size the capped link has 4.8 Mbit/s, so these runs do not test the margin at 200 Mbit/s; only the simulator does.
"After" comes from five runs during the development, and only one counted the other traffic. Without a new fault, the p99 of uploads was 1.5 to 2.0 s, and that of claims 0.14 to 0.27 s. A phase has about 150 uploads, so its p99 is the onset. These figures show what is found, and are too few to claim a gain in time.

| Case | Avoided, as `status` saw it, after s | Named after, s | Upload p99, s; the same from 10 s on | Claim p99, s |
|---|---|---|---|---|
| The leader is cut off | | | 2.8; 1.6 → 2.5; 1.2 | 0.25 → 0.22 |
| A capped link, with the other traffic counted | → 9 | → 12 | → 5.3; 1.5 | → 0.80 |
| A second capped link in a zone | Never → 8 | Never → 13 | 21.6; 8.3 → 4.8; 1.5 | 0.36 → 0.46 |
| A capped link, every other 20 s, for 60 s | → 10 | → 12 | → 3.1; 1.5 | → 0.28 |
| 1 Mbit/s | 10 → 11 | 20 → 18 | 7.0; 1.6 → 4.9; 1.5 | 1.34 → 0.38 |
| 5% loss, outbound | Never → 7 | Never → 13 | 1.6; 1.4 → 1.5; 1.5 | 0.26 → 0.23 |
| 5% loss on one link | → Never | → Never | → 1.5; 1.5 | → 0.20 |
| 20% loss, inbound | 8 → 5 | 16 → 10 | 1.6; 1.6 → 1.7; 1.5 | 0.53 → 0.24 |
| A tenth of a core | 7 → 9 | Never → 12 | **2.7; 1.8 → 5.3; 1.5** | **0.27 → 0.76** |
| Pauses, of the leader before and of a follower after | Never → 6 | Never → 12 | 2.2; 2.3 → 2.8; 1.2 | 0.56 → 0.63 |
| Pauses of a gateway, likewise | Never → 8 | Never → 14 | 1.4; 1.5 → 1.2; 1.1 | 0.93 → 0.23 |
| A follower's disk is capped | → 3 | → 7 | → 1.8; 1.4 | → 0.20 |
| A follower's disk has 200 IOPS | → Never | → Never | → 1.4; 1.3 | → 0.20 |

No healthy server was named, and no check failed. A steadily slow server that was named stayed named. The last case and the single lossy link cost nothing at this load.

| In the simulator | Before | After |
|---|---|---|
| Equally slow disks under load: seeds of 24 in which a server reported a defect | 8 | 0 |
| Equally slow links: seeds of 24 that repeated a transfer | 3 | 3 |
| 25% loss at the ledger's leader: median of 60 seeds' longest wait; seeds over 3 s | 1.43 s; 2 | 1.61 s; 2 |
| A leader with a tenth of its CPU: longest claim, for the ledger and a shard | 2.7 s in an earlier run | 4.1 and 3.1 s |

## False verdicts

A second set of faults slowed every server, or kept one busy with its own work.

| Finding | Cause | Change |
|---|---|---|
| Beside three saturated processes, the CPU's trial measured 0.7 of three cores and 1.0 to 1.4 of four, which suffices for a verdict. | Each process has its own session, so the kernel's autogroups give all four threads of the trial the share of one process. | The CPU time of all of the node's processes counts: 3.0 and 4.0 cores. The disk's counters likewise include the registries. Both were measured alone, and not in a loaded cluster. |
| A healthy server got a verdict for a delay while nine started on four cores. | Inferred: a wait for a core counted as a stall. | The run queue's time is subtracted too, so only the CPU's trial judges it. |
| With all nine links at 16 Mbit/s for 3 s of every 6, four servers were avoided in 25 s, and `status` named two. | A node measured during a burst, and its references after it. Later trials reused that reference for 60 s. | The node measures its link again after the references, and is named only with a reference of the last 3 s. The next run had no verdict. |
| Equally slow links repeated a read in 12 of 120 seeds. | A cache fill asks for a whole chunk, so a last chunk of one byte counted as 1 MiB, and its store seemed up to 30 times faster. | Such a reply is no sample: 3 of 120. Ending the repetition after 1 s whenever another store has had work changed no seed. |
| The bytes that a gateway relays counted twice for its link. | The link's counters include them. The simulator had no such counters, and hid it. | `GetRelayedByteCount` is deleted, and simulated links count their bytes. |

With these changes, one run each on four cores named a capped link after 13 s, a link of 1 Mbit/s after 13 s, a paused gateway after 11 s and a capped disk after 9 s. Three runs named a tenth of a core after 6 to 10 s.
Subtracting the run queue's time has a cost where cores are scarce. On the four shared cores, a loss of 5% was then avoided in one of four cases of 22 to 25 s, after 21 s, and named in none. Without the subtraction, it was avoided and named in one of two.
But four starts with it had no false verdict for a delay, and two without it had five. It stays, because a verdict moves leaderships, whereas that loss left at least 95% of the throughput, and the uploads' p99 within 1.2 times.
On 24 simulated servers, none was avoided when all had packet loss, pauses, or bursts on their disks or links.

## Misses

- **The onset.** The logs had a verdict 2 to 6 s after a fault: a symptom, the backoff, a screening of 0.5 s, the trial and its references. A dead server is left after 1 s, so a p99 that includes the onset misses the goal of 1.5 times for a capped link, pauses and a lack of CPU. Only a member that races two gateways could match that.
- **A tenth of the CPU (K928).** The trial runs on the starved node, and its verdict and the handover queue behind the claims. The onset was worse than before in the one real run. The followers would have to decide instead.
- **1 Mbit/s (K927).** Each of 128 KiB in a socket takes a second, and the request for references and the report to members queue behind them.
- **Long cycles of pauses (K926).** A late timer starts the trial just as the server resumes, and its two windows take 1 s. A record of past stalls would find them.
- **Heavy loss (K925).** In the two traced seeds, the verdict came after 1.5 and 2.1 s, and the wait still exceeded 3 s, as in [K517](k517-packet-loss-tail.md).
- **One core of eight** measured 0.99 cores against 3.8, which suffices for a verdict, but was not run as a fault. If it is a quota and not an affinity, the screening's 20 ms fit into one period and pass.
- **A passed trial costs more.** Nine trials on an idle cluster took 0.07 to 0.6 CPU-seconds each, in four noisy measurements on a busy machine, against 0.04 and 0.27 before. Their rate at full size is not measured.
- **Trials on equally full links** still cause a repeated read in 3 of 120 seeds. With every link at 4 MiB/s, a seed with 60 measurements had a mean transfer of 1.6 s, and one with none 0.9 s.
- **Two lossy neighbours (K980)** caused a verdict on the third server of their zone in 3 of 5 simulated runs. Leaving the screening's peer out of the second measurement should acquit it. That was not tried, because a loss of 5% would then have to show in the few calls to distant peers.
- **A start on four shared cores** still had one verdict on a link, for 10 s, in one of two runs.
