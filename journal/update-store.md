# The update store

The store must hold anything from 3,000 blobs of 1 KB per second to single blobs of 1 GB, make each durable
before its receipt, and delete almost all of them within seconds. Figures come from
`benchmarks/store_throughput.py` on 8 cores shared with other work; differences under about 20% are noise.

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

Group commit waits 10 ms between fsyncs, but only while uploads overlap, so a lone client never waits:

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

## Large blobs

The floor is 1.0 ms of CPU per MB (AES-GCM at 2.6 GB/s with OpenSSL 3.0, SHA-256 at 1.6 GB/s) plus copies. Measured:
3.2 to 4.3 ms, of which 40% is libcrypto, 33% the kernel and 11% libc. Uploads stayed at 310 to 375 MB/s whether 6 or 15
were in flight. I suspected the disk, but three parallel `dd` runs wrote 3.5 GB/s. Scheduler statistics showed the
event loop running 2.6 s and waiting for a core 1.4 s out of 4 s. One store alone, which also serves every download,
accepted 375 MB/s and aggregated 343. The loop's remaining cost is TLS (29%) and memmove (19%); receiving frames into
a preallocated buffer would remove part of the latter, and was not tried.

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
