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
| Duration | Weeks | 27 and 34 minutes. In the second run, 3,100 updates without downloads advanced the round. |

No load machine could hold a trainer's 32 GB, so the one or two production clients decoded every value and kept none.

## The first run (fc58860b), and what broke

It was healthy for 18 minutes, at 279 server CPU-seconds per million records. Its answers could not be checked, because a production client filled the disk of the machine that collects them.

| Finding | Cause | Now |
|---|---|---|
| A version every 25 s instead of 120 | With 72 stores, one often holds no pending update. It then took each for an unsampled 2.1 GB, refused uploads at 64 pending ones, and each refusal made a version due. | It takes the size of the offered update. |
| Stores grew to 6.3 GB with a cache of 3 GB, and two were killed for memory | A cached chunk was a view of the 4 MiB buffer of its whole batch. | It is copied. In the second run, the largest store had STORE_GB GB with a cache of 2.5. |
| The audit of a billion parameters had not ended after 3 minutes | It scanned eight shards at a time, and pulled every copy of every blob to the operator, which is 600 GB at 8 billion. | One scan per registry process, and each store hashes its own copies. |
| **No update for 5 minutes, after a site's loss** | See below. | Renewals back off. |
| No version for 8 minutes after that loss | No standby aggregator took over for 91 s, until a version was due. Then two did. The version was a checkpoint, 159 slices had to be replayed from 1,230 updates, and the ledger then stopped answering. | See the second run. |
| Full disks, 7 minutes after that loss | Healing began to restore the third copies of blobs and shards on undersized disks. | Open. [capacity.md](../docs/capacity.md#disk) has the room that an outage needs. |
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
