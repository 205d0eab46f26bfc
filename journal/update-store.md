# The update store

The store must hold anything from 3,000 blobs of 1 KB per second to single blobs of 1 GB, make each durable
before its receipt, and delete almost all of them within seconds. Figures come from
`benchmarks/store_throughput.py` on 8 cores shared with other work; differences under about 20% are noise.

This entry describes version 0.1.0. [blob-replication.md](blob-replication.md) and [large-updates.md](large-updates.md) replace what it says about
the third copy, unsigned incarnations and large blobs.

## A blob's key is its name and its digest

"First upload of a name wins" looks like immutability, but it is unsafe. If a client sends bytes A to one store
and bytes B to the other two, the ledger accepts B, and the first store then refuses B's repair for as long as it
holds A. "Last upload wins" destroys a copy that has a receipt. With (name, digest) as the key the two coexist, the
ledger's digest picks one, and the other is deleted when the session expires. A retry re-reads the stored copy
before it repeats the receipt, so it rewrites a corrupt copy instead of vouching for it.

## One record format, two kinds of file

| Option | Verdict |
|---|---|
| A file per blob | Two fsyncs each: 6,000/s on a disk where one takes 0.3 ms. Not built. Used above 1 MiB. |
| SQLite | Writes outside `Disk`, so the simulator could not tear or drop them. Not built. |
| Append-only segments, index in memory | Chosen for blobs of one chunk. |

A large blob is a segment with a single record, so scan, read, scrub and deletion are written once. Reads check
XXH3 per chunk; SHA-256 is computed once, on arrival.

Group commit waits [up to](main-job-throughput.md) 30 ms between fsyncs, but only while uploads overlap, so a lone client never waits. The table is from
the first choice, 10 ms; going to 30 ms [cut the stores' CPU by another quarter](claim-path-roofline.md).

| `commit_interval_seconds` | Store CPU per update at 3,000/s | at 280/s | Submit p50 at 280/s |
|---|---|---|---|
| 0 | 150 µs | 743 µs | 12 ms |
| 0.01 | 139 µs | 500 µs | 17 ms |

I expected about 50 µs at any rate. That was wrong: the cost is per wake-up, not per instruction. The same code
takes 87 µs in a closed loop, where requests arrive in bursts. The profile is flat: the TLS write is 8%, task
creation 7%, header validation about 8%. Removing an enum and a NamedTuple from name parsing (5% of the samples)
made no measurable difference. The goal of well under 150 µs holds only at high rates.

## Deletions are not logged

A tombstone or a persistent cursor would cost another write. Instead each record carries the update number that
collection had reached when it was written. After a restart deleted records reappear, and collection resumes from
the lowest such number. The same mechanism cleans an old disk. Compaction refreshes the number.

The third copy of an update can arrive after its version is published and collection has passed it. It would then
count against the quota until the session ends, which may be weeks. So the collector remembers the last 65,536
aggregated keys that it did not find. A copy later than that still waits for the end of its session.

A model whose version is above the published one is never deleted, because its aggregator may hold receipts for it.

## The third copy

`upload_blob` returns at a majority. The last sender continues as a task of the router for 2 s or as long again as
the upload took, without retries. Then its connection is reset, because cancelling a call does not free the chunks
queued for a paused store. Repair fetches what is still missing in two consecutive passes, and at once after a start.

## A receipt can outlive its copy

Stores repair only the blobs that the ledger names. Suppose that a member pauses between its upload and its request, while
its renewal process keeps the lease. The operator replaces one store's disk, sees nothing missing, and replaces the next.
The receipts are still valid, so the ledger accepted an update without bytes, and aggregation was blocked for ever. Pauses and one repaired
disk at a time are within the fault model, so this broke P1. Uploading again after 10 s does not help a paused member.

| Option | Verdict |
|---|---|
| Refuse receipts older than some seconds | Safety would rest on a clock. With ledger time it would not, but a store would count as repaired only that long after its start. |
| A replicated epoch per store | Exact, but a new log command stops the old replicas in a rolling upgrade. |
| **The leader remembers each store's incarnation** | Exact, and no stored format changes. |

An incarnation is random, and changes at each start and each lost copy. A receipt names it. The store reports it in the
request that tells it what to repair, so an update is either in that answer or is checked against the new incarnation. A report only makes
the leader forget: it could have been delayed past a later one. The leader learns by asking the blob's stores whether they
hold it, which it does whenever too few receipts are current. So a restart without loss, or a new leader, costs one round
trip and no second upload. `bodega status` is not healthy until a restarted store has its copies back.

The incarnation is outside the MAC, so that a ledger of 0.1.0 still accepts the receipt. The Python client of 0.1.0 drops the
field, and its receipts are trusted as before. The planted bug `trust_old_receipts` restores the old rule, and the checker reports P1.

## Large blobs

The floor is 1.0 ms of CPU per MB (AES-GCM at 2.6 GB/s with OpenSSL 3.0, SHA-256 at 1.6 GB/s) plus copies. Measured:
3.2 to 4.3 ms, of which 40% is libcrypto, 33% the kernel and 11% libc. Uploads stayed at 310 to 375 MB/s whether 6 or 15
were in flight. I suspected the disk, but three parallel `dd` runs wrote 3.5 GB/s. Scheduler statistics showed the
event loop running 2.6 s and waiting for a core 1.4 s out of 4 s. One store alone, which also serves every download,
accepted 375 MB/s and aggregated 343. The loop's remaining cost is TLS (29%) and memmove (19%); receiving frames into
a preallocated buffer would remove part of the latter, and was not tried.

On a later day the same benchmark gave 44 to 63 MB/s on four cores, with 56 to 64% of a store's samples and 87% of the
aggregator's in the kernel's page initialization. In that virtual machine, touching memory cost 0.07 ms per MB right after
it was freed, and 4 ms after a pause of 3 s. The aggregator now reuses its download buffers. Its CPU per 64 MiB update went from 995, 487, 768, 655 and 453 ms to
467, 537, 334, 282 and 381 in five pairs of runs; the rate was higher in only three. The stores' share is the page cache, and I found no cheap way around it.
Another profile of small updates was as flat as the first, and led to no change.

## Bugs

- **A repaired copy was lost at the next restart.** After a segment was truncated, repair appended at the old end
  offset, behind a hole, and the start-up scan stops at the first bad header. A test that restarts after the repair
  found it. Damage now seals the segment, and the scrub runs the start-up scan itself and rewrites what it would miss.
  Searching for the next header instead was rejected: a blob's bytes can look like a record.
- **Validating a 1 GB update made 1,031 MiB resident**, through the file mapping. Releasing pages every 16 MiB: 90 MiB.
- Found by reading: records of a killed process may be only in the page cache, so start-up syncs each file before
  a retry can get a receipt for them.
- Found by reading: a valid 1 KB update could carry a 16 MiB header, and the aggregator fetches thousands at once.
  The store now limits the header in proportion to the schema.
- Found by reading: opening the download window from 1 to 8 chunks at once multiplies latency by 8 on a slow link,
  which triggers hedging and triples the traffic. The window now grows by one chunk at a time. Not measured.
