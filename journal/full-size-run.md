# 80 billion tags on separate machines

Figures and setup are in [docs/performance/scale.md](../docs/performance/scale.md). Every figure is one run on virtual machines whose hosts are shared.

## The design of the run

The machines had 24 GB of free disk, so 4.3 TB took 231 of them, each with one registry process and three replicas of 6.1 GB. Each machine generated its own
runs, in 2 to 4.5 minutes. A run must be written in one piece of a power of two, or the first start merges it and overflows the disk; that needs 4.8 GB of RAM.

The crowd's check compared accepted updates with each other and with the model, which cannot find a record that is wrongly *skipped*. So each client got a corpus that it
could finish, 20,000 records. The check generates the corpora again, and requires that each record was done before the run or is in exactly one accepted update, and never both.
The price is 87 records per client and shard: 4,800 claims a second while unique records last, and up to 33,000 for the shared ones at the end.

One driver with a shared start time and result files replaced four scripts. The load machines need no channel between them.

## What broke

**The preload, and the check found it.** In the first full-size run I replaced the destroyed machine by an empty one. It was voting after 4 s with 29 MB on its disk,
took back its shard, and 18 done records were trained again, all of that shard. The preloaded runs were in no log entry, and the log was not compacted yet, so Raft
correctly replayed it from the start. A real cluster has no such state. The preload now installs its runs as a snapshot at index 1. In the second run that machine
started empty, received 18.4 GB in 223 s (83 MB/s, bound by the tunnel and two cores) and led its shard for the rest of the run.

**Probes of every shard.** After one claim took a second, a client probed all shards and claimed from none until its probe was answered. In the rehearsal (8 billion tags, 28 shards, three gateways on two-core machines) the
race raised bystanders' p99 from 35 ms to 2.6 s. At 231 shards the same second would have made 924,000 calls, so I limited the probes to the next eight shards before the full-size run. The full size also had
twelve gateways, so I cannot give this change's own gain.

**Status.** A first poll of 261 processes makes 261 handshakes on one core, and once reported 144 of them as unreachable after 1.5 s, just after `bodega status` had said healthy. The timeout now grows by 10 ms per process.
That change was not run at this size.

**Two machines disappeared** during the second run, besides the one that I destroyed. Their provider does not say whether it took them back or they ran out of memory. Each cost one election.

**One successor for a whole machine.** The second voter wins an election, and placement gave all shards of a machine the same second machine: the logs of three faults show all six groups moving to it. New shards now
alternate their two followers, which the logs of the last run confirm. Its gain under load was not measured. The triples stay, since they lose data to fewer combinations of failures.

## What is still slow

- **A first claim waits for the feed.** With 231 shards each polls the ledger every 0.39 s, and a new session's claim waits for that. The p99 is 0.3 s while 44 members join per second.
- **A large join** took 111 s in the rehearsal, and 91 and 70 s at full size. The joiner used 15% of a core, and each disk served at most about 1,000 reads a second. I infer that its gateway's pacing is the limit: each of twelve
  allows a twelfth of a shard's bulk rate, and the client has eight requests in flight. I did not try more.
- **Fixed costs.** The 236 registry processes used 36 to 42 cores for 200,000 records/s, a sixth of a core each, and the ledger's leader 0.65, which also answers 600 feed polls a second.

## Gateways on separate machines

| | Before gateways | With them |
|---|---|---|
| 3 machines, million records/s | 11.7 | 6.8, 8.3 |
| 6 machines | 23.1 | 17.7 in the first 10 s; 12.1 over 85 s with three faults |
| 24 machines | 61.5 | 43.6, 39.2 |
| Server CPU-s per million at 3 machines | 1.3 in the registries | 1.5 to 1.7 there, and 0.25 in the gateways |
| All 4,000 reconnect | 43 to 54 s | 1.9 s |

**The peak is a third lower, and I cannot say how much of that is the gateway.** The old commit was not run on these machines. The extra hop sends most claims through the tunnels twice, on the servers' own cores, and the busiest
machines were at 85 to 93%. The hosts were also uneven: the same Python loop took 0.08 to 0.39 s, and two of the 24 had lost about 2,000 CPU-seconds to their hosts in 46 minutes, against a median of about 200.
One of those two, `n20`, lost a leadership twice without any fault, once during the phase with the 7.2 s claim. Sessions walk the shards with one claim in flight, so they pile up at the slowest process.
That would explain claims of 4 to 5 s without a fault; I have no trace that proves it. Dedicated gateway machines would separate the two effects, and were not tried.

**Failover.** Elections ended 1.0 to 1.4 s after each fault, and new leaders served within another second. On an idle cluster that is the whole stall. At the peak the rest is presumably the queue of a process that leads two shards. The six-machine run predates
the change of successors. In it a claim of the probe was still unanswered 11 s after the kill, and one session waited 17 s, although every shard served again within 1.8 s. That stall is open.

**The feed after a handback.** Twice, when the ledger's leadership returned to its preferred process after a partition or a restart, 53 and 88 shards got no events for 4 s; the last error was "this replica does not lead the ledger".
Claims went on, and no lease expired. The returning replica may have had its log but not yet applied it. That guess was wrong; see [ledger-feed.md](ledger-feed.md).
