# Updates of real size

The limit was 1 GiB, a 1 GB model took 5.8 GB in the client, and one aggregator folded it whole. Current figures are in
[docs/performance/updates.md](../docs/performance/updates.md); replication is in [blob-replication.md](blob-replication.md).

## Could an existing object store keep the bytes?

I compared them on paper, and ran none.

| Option | Why not |
|---|---|
| Garage, SeaweedFS, MinIO, Ceph | Each is another program with its own membership and credentials, so `make demo` would need it. Garage's `data_fsync` is off in its reference configuration, and SeaweedFS syncs only where a bucket is set to. |
| A client library with a local-directory backend for the demo | That backend does not replicate, so every cluster without S3 would still need this store. |
| S3 as an optional backend | Two paths to test, and the simulator could not crash it. |

In each case a store process would remain, to validate an update, compute its norm, sign for a synced copy and apply quotas. That adds a TLS hop to every byte,
and a request and an object to every 1 KB update. What an object store would replace is the log, scrub and repair, which existed. So the store was extended.

## Slices

| Option | Verdict |
|---|---|
| An update is a list of slice blobs | Up to 512 receipts per update in the ledger, and partial updates to collect. |
| **An update is one safetensors blob, read by range** | One receipt per copy. Stored updates and other clients' tensor orders work unchanged. |
| A version's slice is a safetensors file of its own | Members would need the schema to join the parts of a tensor. |
| **A version's slices are byte ranges of one file** | A download is a concatenation, and a version of format 1 is the case of one slice. |

A range read is checked by the store's XXH3 and by TLS, not by the update's SHA-256. A store validates an update and computes its norm while it arrives: a finite sum of
squares also proves every value finite. The safetensors library copies every tensor, so the header is written here and the arrays are sent as they are.

Versions were kept for 60 s after their last read on each store. With slices, a store may see no read of a version for minutes while a member is still downloading it. So stores tell the
ledger which versions members read, and all keep those. Any other is deleted after 5 s, unless it is in the history.

## Downloads beside claims

With 200 members downloading on a shared machine, the median claim took 151 ms instead of 4, and the p99 523 ms. The gateway allowed 16 chunks in flight per store, each finished chunk
started another, and so every iteration of its event loop handled them all. Starting one read per iteration and millisecond gave 15 and 44 ms, at the same 1,100 MB/s. A lower limit
in flight would have let one dead store hold every slot. With 4,000 members the median is 31 ms, and the rate only 314 MB/s; I did not find out why.

## Roofline

Measured on one core, in ms per MB: AES-256-GCM 0.52 (OpenSSL 3.0), SHA-256 0.93, XXH3 0.02, the norm 0.05, a copy 0.04, a write to the page cache with its sync 0.37.

| Per MB of updates | Count | ms |
|---|---|---|
| TLS: gateway 2, first store 2, peer 1, the read 2 | 7 | 3.6 |
| Copies to and from sockets, taken as 0.1 each | 7 | 0.7 |
| SHA-256, XXH3, norm and disk | 2 | 2.7 |
| Folding | 1 | 0.2 |
| Versions, at a quarter of the updates' bytes | | 1.5 |
| Sum | | 8.7 |

The servers use 22 to 24 ms per MB, which is 2.5 to 2.8 times that. In a store, 30% of the samples are in libcrypto, 31% in the kernel, 14% in memmove and 15% in Python. An event loop spends
1.5 to 1.8 ms on each MB that it sends or receives, so a store process cannot pass 150 MB/s of updates. Hence `store_count`.

## What did not help

A profile showed a third of a store's time in the kernel's page initialization. I made glibc keep chunk buffers in the heap, which I did not measure by itself, and tried
direct I/O (`experiments/store_direct_io.patch`, which applies to commit 12c6ecb). Page initialization fell to 1% of the samples, but alternating runs on a shared machine gave 305 and 316 MB/s against 265 and 359 through the page cache:
each write waited 3 to 5 ms. It needs a new format, so it is not applied. It may pay where updates would evict a registry's index from memory.

I then took the disk for the limit, as the stores wrote 1.1 GB/s. That was not the first limit: on tmpfs the rate was 318 MB/s. The stores' loops averaged about half a core, and placement
by hash overloads some of them. More loops help, one run each on a quiet machine, with 18 uploads at once:

| Nodes (one gateway each) | Stores | MB/s | Stores' CPU per MB |
|---|---|---|---|
| 3, the default (12 uploads) | 9 | 347 | 16 ms |
| 3 | 18 | 432 | 25 ms |
| 6 | 18 | 583 | 16 ms |
| 6, on tmpfs | 18 | 727 | 16 ms |

The second row's CPU cost is unexplained; that host was busier, and copies may have been repeated after timeouts. So the default stays. Next I would choose the less loaded of two stores, and
receive TLS records into the chunk's buffer.

## Separate machines

With 40 MB updates on machines of 8 cores, 2, 3 and 6 servers gave 178, 212 and 169 MB/s. Plain TCP between them gave about 240 MB/s per machine, but 85 to 92 on one of the six. An update
crosses the network 3.0 to 3.7 times, and placement by hash gives the slowest machine a full share, which predicts 160, 216 and 147. So the network was the limit, and growth is not shown. Uploading to a store
on the gateway's own machine would save one crossing.
