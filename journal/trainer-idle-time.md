# Why trainers waited

The target is under 1% of a trainer's time, with an 80 ms round trip, 1% loss and a lost machine. The first runs of
`benchmarks/scale_trainers.py` at commit 4c48f5f gave 1.54% and 1.56%, with waits of up to 25 s that I could not explain. I had guessed at new TLS
handshakes during the failover. That was wrong. The setup and the current figure are in
docs/performance/scale.md at commit 4c48f5f.

## Measure first

The benchmark now times each call of the trainer into the client, and files it under the state at its start: no valid lease,
an empty hot queue, the model, or none of these. What is left of a gap between batches is the load process's timer firing late.
It also records slow calls and connections. Shares of the two-minute window, one run each, on 6 servers and 10 load machines:

| Client | Idle | Model | Claims | Lease | Reading records | Late timers | Longest wait |
|---|---|---|---|---|---|---|---|
| Before | 1.11% | 0.25% | 0.07% | 0 | 0.46% | 0.33% | 25.8 s |
| Before, again | 0.93% | 0.25% | 0.02% | 0 | 0.38% | 0.27% | 2.1 s |
| New prefetch | 0.86% | 0.01% | 0.09% | 0 | 0.45% | 0.32% | 9.5 s |
| And 10 s of lookahead | 0.59% | 0.01% | 0.03% | 0 | 0.29% | 0.27% | 1.2 s |
| And the later changes to transport and placement | 0.61% | 0.01% | 0.02% | 0 | 0.29% | 0.28% | 1.2 s |

The machine was cut off for good in the first four runs, and destroyed in the last. In the last, the 99th percentile of the time to the first batch
was 10.5 s, against 3.4 to 4.6 s before, with far more slow connections to some machines; I did not isolate the cause. All five histories, of 2.2 to 3.0 million calls, were free of violations. Files were copied to the load machines near the end of
the first run, which may have slowed them.

**Most of the figure is the load machines.** The last two causes involve no network: the records are already won, and the
client only reads them on a worker thread. 50 clients share one process, and about half of that time falls in two periods when
those processes are saturated: while all clients shake hands with 42 servers, and while the first ones finish. So the
unchanged client was already near 1% on enough load machines, and the service's own share went from 0.3% to 0.04%.

## The model

1. **The 25 s wait was a bug.** The client slept until 2 s before the next expected task and then downloaded. A task that began
   within 5 s of a download awaited "the" prefetch, but after a very short task that was already the next one, still asleep. Tasks end
   early when no shard answers, so it appeared only in failovers, for about one client in thousands. The trace gave it away: a wait
   of 25.8 s with no slow call in it, ending exactly one task after the previous boundary. The timer and the download are now separate tasks.
2. **The first boundary had no prefetch**, because the interval was not known yet. That was three quarters of the model's share. The end of a
   task is now predicted from the fraction of its records that were yielded. The previous duration is used only if the trainer ended that task early.
3. **A late prefetch blocked the trainer**, for up to 2.5 s in the ledger's election. The task now starts from the cached version. That costs one
   task of staleness, which only lowers an update's weight. It never happens twice without a download in between, so a member that
   cannot download does not train on one version for ever. The lead grows by the last download's duration, so that a large model is not late every time.

## Claims

The failover itself cost no claim waits even with 3 s of lookahead: a stalled shard is passed over after 1 s, and the task has
already taken the previous hot queue. Nearly all claim waits came at the end of a client's corpus, where it wins a tenth of what it
claims and its load process is saturated. There a timeout makes it probe every shard, which saturates the process further: 110,000 probes
took over 1 s in the third run. With 10 s of lookahead the longest claim wait was 0.7 s. The price is that a dead client strands up to
10 s of work instead of 3, still at most one update. One run each cannot separate this gain from the noise of the load machines.

## Not built

Connecting ahead to the other replicas and stores: the failover caused no claim waits, and a
client is already connected to every shard's leader, and those processes are the other shards' followers. Submissions never blocked a task.
