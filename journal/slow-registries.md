# Claims past a slow registry

**Problem.** A leader handed over only after a sync of 0.25 s or 8% retransmissions. A disk at 30 MiB/s, a full link or a slow CPU stayed below those limits, and delayed its groups' claims for as long as it lasted. A dead server costs about a second, once.

## Options

| Option | Verdict |
|---|---|
| The leader judges its own commit times | Rejected on paper. Its own slow link looks like load on all followers, and a busy leader would pass its load around. |
| The leader applies entries before its own write is durable | Rejected on paper. It cures only the log's writes, not the index's reads, the link or the CPU, and a checkpoint could get ahead of the log. |
| Only the [stores' trials](routing-by-progress.md) | They need transfers to start, and do not see one slow registry process. |
| **Leaders compare their followers** | Chosen. Every leader is also a follower, and gets the same entries as its peers. One acknowledgement covers its link, event loop and disk, and it is still measured after the leaderships have left. |

A leader times one request per follower at a time, and subtracts the shortest time so far, which is the distance. A follower lags if its mean delay exceeds 50 ms plus three times its peers' median, in three consecutive seconds. Only then is a message sent.

- **Most of its active leaders must agree**, because one bad link concerns both ends alike.
- **A process that leads in place of another is exempt.** Otherwise one overloaded process would overload its successor, and so on. That risk was reasoned, not observed.
- **The hold is 30 s, and doubles with each relapse.** It outlasts a fault that returns every 20 s.
- **The leader also starts the trial of that node.** Without it, a full link still had a mean of 65 ms and a p99 of 429: a ninth of the members stayed at its gateway.

## Result

`python -m benchmarks.slow_registry --victims ledger --seconds 30`, in the simulator: nine servers in three zones, nine shards and 90 claims per second, with seed 0. The victim leads the ledger and a shard, and follows two shards.
A disk's queue holds 80 or 130 ms of a model's writes, and a full link's 100 ms. Times are in ms, from 10 s after the fault. The simulator delays 1% of thread calls by up to 200 ms, which sets the healthy p99.

| Fault | Before: mean; p99 | After: mean; p99 | Longest claim: before; after | Elections: steady; returning every 20 s, in 80 s |
|---|---|---|---|---|
| None | 21; 141 | 20; 110 | 211; 194 | 0; 0 |
| Dead | 27; 177 | 26; 159 | 1,149; 1,475 | 2; 8 |
| Disk at 30 MiB/s | 40; 261 | 23; 149 | 357; 572 | 2; 2 |
| Disk at 200 IOPS | 34; 189 | 24; 159 | 309; 381 | 2; 2 |
| Full link | 101; 436 | 23; 158 | 544; 633 | 2; 2 |
| 5% loss: outgoing; incoming; one link | 27; 217. 24; 217. 23; 154 | 23; 175. 25; 211. 23; 163 | 712; 742 | 0; 0 |
| A tenth of the CPU | 28; 186 | 28; 189 | 4,078; 2,722 | 2; 8 |

No run lost a lease. "After" includes the stores' trials, which "before" lacks. With a shard's leader as the victim, this rule alone gave the same means within 3 ms.

## Misses

- **A tenth of the CPU still stalls longer than a death**: 2.7 s, and 5.6 s for a shard's leader before the trials existed. The notice waits in the same backlog as the claims. Once the load has left, the process is no longer late, so its groups return and leave again, as after a restart.
  A simulated loop pays for each callback and never batches its reads, so a real one may do better.
- **5% loss moves nothing** at this load. It delays a twentieth of the victim's claims by a retransmission, and the mean stays below that of a dead server. The p99 is up to a third higher.
- **While a site is lost**, the victim is in every majority of its groups, and its death would stop them. The means are then 87, 67 and 271 ms for the two disks and the link, against 29. With 5% loss, three retransmissions in a row made both sides step down once in two of three runs, for 3.1 and 3.6 s.
  With a tenth of the CPU the victim cannot keep up, and claims waited up to 41 s. No lease was lost.
- **[K85](k85-mass-reconnection.md) stays.** Its members queue at healthy gateways, or renew late by choice. No server is slower than its peers there.
