# A common batch interval

## Problem

4,000 members that train 200,000 records/s cost the servers 3.0 to 3.6 cores, ten times as much per record as the claim path at its peak. The profile is flat.
Nearly every request woke a gateway, a registry, its followers and their log threads, each with cold caches. Yet a claim is sent 10 s before its records are needed,
and a renewal 24 s before the expiry. The goal was 1.0 core, and 2.5 with 139 shards and small corpora.

## Design

Work that nobody waits for happens at the multiples of 0.5 s on the wall clock:

| Time | Step |
|---|---|
| 0 ms | Every gateway sends the requests that it has held. A request is held for at most half of its slack, so a renewal for at most 1/60 of the lease. |
| 50 ms | The ledger answers each process's [poll of the feed](ledger-feed.md). The process evaluates its claims and proposes them with the events: one write per shard, one message per peer. |
| 100 ms | The gateways' polls of the registries end. |

Raft's ticks and the garbage collector use the same clock. A timer per gateway would need no wall clock, but a registry would then wake once per gateway, and the gain would vanish
as gateways are added. With clocks that disagree, that is the worst case here. Holding requests only at the registry would save none of its wake-ups.

## Each change

`bodega bench --scenario crowd --sessions 2000 --records 75000 --duplicate-fraction 0`, with servers on three cores. To fit the load on three more, I patched the clients to answer their own
registrations and to train in batches of 100. So there is no index of registrants, and these figures only compare with each other. One window of 30 or 40 s each, at a load average of 40 to 52.

| | All servers, cores | Registries | Gateways |
|---|---|---|---|
| Before | 1.73 | 1.22 | 0.32 |
| One feed per process | 1.58 | 1.06 | 0.34 |
| Aligned timers and joined TLS records, with the other changes of that period, such as the new update path | 1.33 | 0.92 | 0.27 |
| Gateways hold requests with slack | 0.91 | 0.59 | 0.22 |
| Claims wait for the feed's reply | 0.78 | 0.48 | 0.20 |
| Not kept: the third replica every 1.5 s (`experiments/raft_longer_deferral.patch`) | 0.78 | 0.49 | 0.20 |

The last four rows were switched within one run. The first two are separate runs, and differ by less than their 10 s samples do. The event loops woke 2,380, 1,540 and 1,260 times a second in rows three to five.

With 4,000 members on 139 shards, under the same patches, the servers took 1.86 cores with the gateways' holding, and 1.43 once claims also waited for the feed and the ticks were aligned.
The twelve registries then used 1.0, or 0.007 cores per shard with its three replicas. In the 231-machine run a shard cost 0.17. Idle, they fell from 0.31 to 0.24 cores with aligned ticks.

**The unpatched benchmark misses the goal.** One run with `--records 100000`, on 18 cores beside other load and with a profiler attached, took **1.65 cores** for training alone: registries 0.98, gateways 0.53, stores 0.12.
With joiners it cost 14.1 CPU-s per million, against a goal of 11. Trainers were idle 0.24% of the time. The p99 was 84 ms for the 93 urgent claims, and 643 ms for the rest. No answer was wrong.

## Roofline

This is an estimate from that run and the shares in `perf`. Members send about 1,400 requests a second, half of them renewals. Each costs a gateway a wake-up and a TLS record each way,
which no batching on the servers can share: the kernel, TLS and uvloop are 46% of a gateway's time, or 0.25 cores. One round per shard and interval is 400 log writes a second, whose threads take about 0.15 cores.
So the floor without an interpreter is about 0.4 cores. What is left to try: fewer renewals, and one log per process, which would replace those 400 writes by 12. I did not build the
latter. It needs a new log format with shared compaction, for an estimated 0.25 cores.

## Wrong guesses

- **Holding at the gateways gives one round per interval.** A shard still evaluated 2.7 batches a second, and committed the ledger's events apart from them. The three gateways' requests arrive a few milliseconds apart,
  and a shard does not delay a lone batch.
- **`writelines` joins frames.** Under TLS, uvloop makes a record of each buffer. The ledger's process made 6,621 TLS writes in 8 s, and 528 once small frames were joined.
- **A burst defeats the deferral of the third replica, so a longer deferral saves a quarter of the writes.** The log threads woke as often as before, and I did not find out why.
- **Hedging only after the leader's own sync saves the third replica's writes.** The whole job's registries cost 5.0 and 4.8 CPU-s per million with it, and 4.9 and 5.0 without. Commit e1fbfeb has it.

## The urgent paths

Batching does not touch them. In the whole job on six shared cores, the registries cost 4.9 to 5.0 CPU-s per million, against 6.3 in one run of 0.2.0.

**`steady` has cost more since 4c48f5f because of the gateways.** Three alternating runs on an idle 32-core host without IFMA, CPU-s per million, median and range:

| | 4c48f5f | Now |
|---|---|---|
| Registries | 1.26 (1.04-1.33) | 1.14 (1.12-1.17) |
| Gateways | None | 0.29 (0.29-0.30) |
| Stores | 0.09 (0.08-0.10) | 0.13 |
| All | 1.35 (1.12-1.43) | 1.57 (1.54-1.59) |

The goal of 1.1 is missed. A gateway's 0.3 ms per claim is 43% interpreter, 23% kernel and 17% TLS, with no peak. Holding urgent claims for the shard's 8 ms batch would put only 1.8 in a write, by calculation, so I did not try it.

## A second, longer interval

With 67 shards and 134 claims a second, a shard gets one claim per 0.5 s. So the interval shared wake-ups, but hardly any round of replication. A renewal cannot wait longer, but a claim
that is sent 30 s ahead can. Gateways now hold a claim until the next multiple of 2 s if half of its slack allows that, and while such claims arrive, acceptances wait for their round.

One unpatched crowd (`--records 72000 --duplicate-fraction 0.02`; servers and load together on nine cores of a busy host), switched between windows of 30 s:

| | All servers, cores | Registries | Gateways |
|---|---|---|---|
| Claims at 0.5 s, two windows | 1.58, 1.68 | 0.98, 1.05 | 0.48, 0.50 |
| **Claims at 2 s**, two windows | **1.39, 1.35** | 0.77, 0.73 | 0.48, 0.49 |
| And the gateway sleeps 8 ms between polls of its sockets | 1.47 | 0.85 | 0.48 |
| And renewals every 10 s instead of 6 | 1.22 | 0.66 | 0.43 |

- I expected the sleep, a kind of interrupt moderation, to save a third of the gateways' time. It saved nothing. Their cost is per connection, not per wake-up: two thirds of the samples are in uvloop, TLS and the kernel.
- Rarer renewals help, although flushes also move the registries' figure by 0.1 between windows. They would cut the outage that every member survives from 24 s to 20, and a mass
  reconnection has taken 19 s. I kept the slack.
- In these windows submissions could wait for the long interval too. That saved the stores nothing, and their p99 became 2.5 s, so now only claims do.
- The price of the long interval: a claim with slack takes up to 2.2 s, and an acceptance that nobody waits for is saved up to 2.5 s late. A fast trainer's claims have too little slack to cause either.

`experiments/crowd_rarer_wakeups.patch` has the two that were not kept.
