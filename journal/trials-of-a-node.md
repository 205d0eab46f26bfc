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
- **A timer is late during pauses.** One with a period of 1 s is restarted when the process resumes, and so never meets a pause that repeats every 0.5 s. The gateway's timer has three periods.

