# The first runs with 8 billion parameters

## The questions for separate machines

1. Does the benchmark work with a model that no process holds, a preloaded index and many small servers? That takes 18 servers and a billion parameters.
2. What breaks at the [third target](third-target.md), with the model and the index together? One machine cannot answer it: the versions need over a terabyte of disk, and the aggregators 144 GB of memory.
   The available machines have 25 GB of disk each, so the smallest cluster has 50 to 100 servers.
3. Do the newest changes to the servers' cost and to routing hold in the nine-server run with 168 million parameters? [third-target.md](third-target.md#after-aligned-renewals-and-new-trials) answers that.

## A benchmark that holds no model

The tensors of a large model are overlapping views of one sequence of 43 million values, and so is every delta. `init` reads those views, and each server writes only its share.
A stand-in is the production client on a sparse file of zeros: it verifies the bytes of a download, and encodes and uploads a real sample of its delta.
The final check reads 16,384 values of each of the 477 slices, and replays every update's encoding for them. Such a window has a block of every sample.

## What was scaled down

| | The target | These runs |
|---|---|---|
| Model | 8 billion parameters | The same, in F32 and 300 tensors. BF16 has not run. |
| Servers | 9 of 16 cores | 72 of 3 cores, 12 GiB and 25 GB, on shared hosts. Each had one process per role. Round trips took 30, 55 and 80 ms between the sites, and 30 ms from the members. |
| Index | 80 billion tags | 2.88 billion, read with `direct_reads`. A fifth of each corpus was among them. |
| Members | 4,000 train for an hour | 4,000 sessions. 313 clients on 21 machines of 4 cores made their 1.11 updates/s of 90,000 records; the others hold no claims. |
| Downloads | Decoded | Stand-ins discard them. In the first round, a second and third read of the difference replace the step, so caches hit more often than they will. |
| Members' links | 20 and 100 Mbit/s | Not capped |
| Duration | Weeks | 28 and 32 minutes. In the second run, 3,100 updates without downloads advanced the round. |

No load machine could hold a trainer's 32 GB, so the one or two production clients decoded every value and kept none.

## The first run (fc58860b), and what broke

It was healthy for 18 minutes, at 279 server CPU-seconds per million records. Its answers could not be checked, because a production client filled the disk of the machine that collects them.

| Finding | Cause | Now |
|---|---|---|
| A version every 25 s instead of 120 | With 72 stores, one often holds no pending update. It then took each for an unsampled 2.1 GB, refused uploads at 64 pending ones, and each refusal made a version due. | It takes the size of the offered update. |
| Stores grew to 6.3 GB with a cache of 3 GB, and two were killed for memory | A cached chunk was a view of the 4 MiB buffer of its whole batch. | It is copied. In the second run, the largest store had 3.8 GB with a cache of 2.5. |
| The audit of a billion parameters had not ended after 3 minutes | It scanned eight shards at a time, and pulled every copy of every blob to the operator, which is 600 GB at 8 billion. | One scan per registry process, and each store hashes its own copies. |
| **No update for 5 minutes, after a site's loss** | See below. | Renewals back off. |
| No version for 8 minutes after that loss | No standby aggregator took over for 91 s, until a version was due. Then two did. The version was a checkpoint, 159 slices had to be replayed from 1,230 updates, and the ledger then stopped answering. | The ledger names the active aggregator ([site-loss.md](site-loss.md)). |
| Full disks, 7 minutes after that loss | Healing began to restore the third copies of blobs and shards on undersized disks. | [site-loss.md](site-loss.md) |
| Gateways used 9 cores instead of 3, for two minutes | Numba compiled the encoder in each load process, which held the event loop for 6 s. Its downloads took that for a slow store, and went over TLS for 120 s. | Open. It needs a cold kernel cache. |
| Downloads of 5.2 GB instead of 3.3 at the start | Version 0 has no updates, so its difference has 3 bits. | Open |

### The renewal storm

Three minutes after a site was cut off, a verdict of slowness moved the ledger's leadership to a host that was as busy with the checkpoint. It answered late for a few seconds, and never recovered.
An overdue renewal was repeated every 0.9 s instead of every 6, so the gateways forwarded 5,000 to 6,000 requests a second instead of 750. The leader spent its core on their handlers and a third of it on collecting garbage.
A renewal counts from when it was sent, so even an answered one left its member overdue. Leadership went round the three remaining voters, and each was overloaded in turn. No lease was lost, because the ledger defers expiries while members are queued.

Attempts now back off to one in 3.6 s, in proportion to how long the renewal is overdue. With the oldest attempt's own retries, 4,000 members then offer about 1,900 requests a second.
A production client's renewal process adds as many again, which these runs' sessions lack. Members of 0.6.0 do not back off.

Two wrong guesses cost time. We took the 20 s pauses of a production client's event loop for the product's, but the benchmark had skipped `load_model`, whose pass a submission reuses.
And we expected the round to end sooner once half of the members had vanished, but shares follow the peak of the round.

## The second run (e2ae7151), and where the time goes

It accepted 5,156 updates and 427 million records, with 236 finished, 206 killed and 61 joining members. **No check found a wrong answer**, and the audit passed in 243 s.
That covers repeated, skipped and preloaded records, every lease, and a replay of all updates for a window of each slice. The audit skips its own replay of the log after the expected finding of the preloaded tags.
The run still reports errors: the production client ran out of disk, and 71 members were stopped in a download at the end.

| 355 s at the target's rate, without a fault | Measured |
|---|---|
| **Server CPU-s per million records** | **222**, against a goal of 110: stores 103, registries 62, aggregators 35, gateways 22. Tagging adds 7. No checkpoint was in this window. |
| A round of 4,000 updates | 3,205 s as paced |
| The limit | About 2,050 s: a round's 16 TB of downloads, a fifth of them anchors, over the 8 GB/s at which the load machines saturated in the first run. The servers' own limit was not measured. |
| Download of 3.2 GB: median, 90%, 99%, last | 58, 101, 155, 170 s. A new member's 17 GB: median 262 s, last 444 s. |
| Upload and acceptance of 68 MB: the same | 3.7, 4.5, 7.0, 11.5 s. With its encoding, the median is 8.4 s. |
| Fold of about 145 updates: half, 90% and all of the servers | 2.6, 3.4, 4.0 s. Earlier in the run, a checkpoint of 380 GB with its copies took 16.5, 22.8, 25.8 s, and version 0 took 39 s. |
| A server's cores: computing; waiting for its disk; stolen; idle | 25%; 0.4%; 2%; 72%. Over half of the computing was the tunnels'. |
| Its link; its disk | 83 MB/s out; busy 3% |
| A slice's time | 67% waiting for updates, 16% storing, 13% adding, 5% encoding |
| MB/s | To the load machines 4,950, uploads 85. Between servers: caches 634, updates 176, folds 82, versions 21. |
| Most memory on a server | Store 3.1 GB, registry 3.1 with its mapped files, aggregator 3.1 for 7 slices, gateway 0.25 |
| Why the last were last | Not traced. The slowest downloads were in the first minutes, with empty caches. A download has 8 MiB in flight, in order, so each cache miss stalls it. |

| Event | Result |
|---|---|
| Six times the rate, without downloads, for 7 minutes | 6.75 updates/s and 575,000 records/s, at 80 CPU-s per million. Upload p99 33 s. |
| A join of 50 million tags | 49 s; 150 s in the first run, before a member kept more registrations in flight. Other members' waits did not rise. |
| Raw text at the run's rate | 3 million records were tagged and registered in a median of 26 s. |
| One link at 200 Mbit/s and one disk at 30 MiB/s, for 250 s | 1.14 updates/s. Upload p99 7.7 s, download p99 133 s, fold 4.5 s. `status` named both servers. Neither led the ledger or the folds. |
| **The round's end** | **No version for 6 minutes, without any fault.** See below. |
| Every server process is killed at once | Updates resumed after about 30 s. No lease was lost, and no storm of renewals followed. |
| Half of the members vanish | Their 2,050 sessions expired, and updates went on. The takeovers were not timed. |
| A site's loss | **Not repeated**, because the disks were full. So the backoff of renewals was verified only by the restart above. |

The version that ends a round writes a checkpoint, an anchor and a step. 30 s into it, the ledger's leader changed, and nine standby aggregators became active at once.
Each moved the slices of owners that it found slow. Aggregators grew to 8 GB with a budget of 5, 46 were killed for memory, and repeated uploads filled the disks. Members trained on, from the last version.

We then restarted all servers on 5119a659, whose ledger names the active aggregator. One was active, and all 477 slices were replayed and stored in 140 s.
The ledger refused that publication twice, for one unconfirmed copy, and each refusal repeated the whole upload. The third attempt succeeded, 4 minutes after the restart.
[site-loss.md](site-loss.md) has the changes that followed. **None of those has run at this size.**

## What limits it now

- **A checkpoint saturates small servers, and the rules for slow servers then move work.** The ledger changed its leader about 20 times in 8 minutes. Both outages began with such a change.
- **The goal of 110 CPU-seconds is out of reach of fewer servers alone.** The stores' 103 are mostly 5 GB/s of downloads. One store took 1.7 CPU-ms per MB that it sent, 70% of it in user space, with 350 voluntary context switches a second.
  With the nine-server run's registries and gateways, the sum would be about 155.
- **A member needs more disk than its check demands, or the benchmark makes it so.** Three production clients on 25 GB ran out after a few tasks. The benchmark gave each download a substitute step that no task applied.
  It no longer does for a large model, which has not run since.
- The report's bytes per task are too low at this size, probably because they omit connections that closed while idle. The table has the machines' counters instead.

The first backoff of renewals left too few attempts for a lease of 1 s when half of them were dropped, which an existing test found. It now starts only once a renewal is overdue by an election timeout.
The separate machines ran the first form, which makes about one attempt fewer in a lease of 30 s.
