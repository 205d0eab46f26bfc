# One bounded path for updates

## The problems

- With two of three stores paused and 48 members retrying updates of 1 MB, the third store grew by 1.1 GB in 330 s. With slow replication, acceptance stopped for good.
- Removing nodes one by one lost the retained model versions, and no command noticed.

Updates up to 1 MiB had a path of their own: `SubmitUpdate`, `ReplicateBlobs` and a second replicator. Its queue held each request's bytes, had no bound, and kept
the entries of callers that had timed out. Every retry added a copy, so once the queue was longer than the timeout, the store worked only for callers that had left.

## Options

| Option | Verdict |
|---|---|
| Bound that queue, and refuse beyond it | The store would still receive and decrypt what it refuses, and both paths would stay. |
| Drop the small path, and send everything as a large blob | Three round trips and a file per 1 KB update. |
| **One upload request and one replicator; only the disk layout depends on the size** | Chosen. |

`UploadChunk` carries the acceptance with the last chunk, at any size. A small update takes one round trip as before, or two above 64 KiB, where it needs a credit. A large one saves two.
A replication exists once per blob, however often the member retries. It holds no bytes: it reads a chunk when its peer's window of at most 8 MiB has room.
A handler waits at most 2 s for the peer and then returns the offset, so the member asks again with an empty chunk instead of sending the blob. Ten seconds after the
last such question the replication is cancelled.

Members may still send `AcceptUpdate` themselves, and do when the store gets no verdict within 0.5 s. During an election that call waits at the gateway as a few hundred bytes,
whereas the store would hold a chunk. It also finds a verdict whose reply was lost, without uploading an update that has been aggregated and deleted since.

With the two stores paused, the third now stays at 151 MB from 10 s to 90 s, and all 48 updates are accepted after the others resume (one run).

## What went wrong on the way

**One pool of credit deadlocks.** A member's upload keeps its credit while it waits for the peer, whose pool is full of uploads that wait for this store. Servers now have a pool of their own.

**The last chunk overtook the others.** A short one needs no credit. It is now sent once the others are answered.

**Credits alone did not make overload free.** A timeout starts with the handler, and 32 MiB of started handlers take 16 s on a disk of 2 MB/s. Callers timed out and sent
the blob to another store. 48 simultaneous uploads to three real stores on loopback, each disk limited to 2 MB/s, one run each; two writes per blob are necessary:

| | 1 MB: seconds | Writes per blob | 2.4 MB: seconds | Writes per blob |
|---|---|---|---|---|
| Timeouts of 3 and 5 s | 45 | 4.4 | 59 | 2.9 |
| Timeouts of a minute for full chunks | 26 | 2.0 | 42 | 2.0 |
| **A progress frame to every waiting caller while the disk finishes any write** | 27 | 2.0 | 44 | 2.0 |

The last row includes the cluster's start. The long timeout was simpler, but failed the existing test of a store that answers pings while its handlers hang.
A commit of the log is now at most 4 MiB, so that it shows progress too. Blobs of one chunk gather on a third of the stores and their peers, to share syncs. At 1 MB that leaves the
third disk idle: 24 s is the limit for two disks, and 16 s for three.

**Each store found a lost zone by itself.** The aggregator waited 1.2 s for a dead store, and the next store then 1.0 s for a dead peer. An upload now names the stores that its sender
suspects. In the simulator, 23 of 24 losses of a zone then stayed within 3 s. In the other, the only live peer had itself lost contact with the ledger and refused.

## Retained versions

Stores repaired only the newest version. They now restore two copies of each retained one, after the pending updates and only into spare space, and a removal waits for that.
A version without any copy fails `status` and `audit`. That needed a remedy, or one loss would leave a run unhealthy for ever: `bodega model forget`.

## The cost of small updates

133 updates of 1 KB per second on three busy cores, `store_throughput.py --rate 133`, one run each. CPU per update:

| | Stores | Aggregator | Both, in cores | Registries | Gateways |
|---|---|---|---|---|---|
| Each update alone; a version every 0.25 s | 2,883 µs | 163 µs | 0.41 | 2,994 µs | 802 µs |
| `--slack-seconds 3`; a version every 2 s | 771 µs | 75 µs | 0.11 | 1,220 µs | 516 µs |

A lone update wakes two stores and the ledger, and costs two syncs. A submission has slack only if the trainer has gone on to a task that does not need its verdict. A blocking `submit` has
none, and costs as much as before. The second row also has fewer ledger reads by the collector, and other changes to registries and gateways; I did not measure these one by one.
Gateways cache model chunks for 10 s, so a store sees few of the reads that start a task.
