# Sending each byte of the model once

**Problem.** On nine machines in three sites, the servers mostly waited for their links. They sent each other 4.56 bytes per byte that members sent: replicas 2.0, relayed downloads 1.67 and reads for folds 0.67.
That figure needed a tracing patch, so the first change was metrics by purpose and zone (`transport/transfer_meter.py`). On one host they show 4.47 to 4.50.

**The limit.** With three copies, an update crosses twice. An aggregator finds a third of the updates on its own node, so folds read 0.67. A version of 250 updates needs to reach six more servers, which is 0.035.
That makes 2.70, plus the copies of stored versions.

## The result

`bodega bench --scenario model --nodes 9 --zones 3 --shards 9 --rounds 0 --duration 25 --records 100000`, three alternating runs on an otherwise idle 32-core machine.
Both sides have the encodings and the aggregator of release 0.6.0. No check failed.

| | Before | After |
|---|---|---|
| Bytes between servers, per byte that members send | 4.47-4.50 | **2.82-2.85** |
| Those between zones | 2.28-2.37 | 2.07-2.10 |
| Relayed downloads; cache fills | 1.63-1.67; 0 | 0; 0.03-0.04 |
| Reads for folds between zones | 0.14-0.15 | 0 |
| CPU-ms per million parameters, without registries | 9.9, 9.9, 10.9 | **8.4, 8.5, 8.9** |
| Stores; gateways; aggregators | 6.3-6.9; 0.9-1.0; 2.6-2.9 | 5.4-5.6; 0.6-0.7; 2.4-2.7 |
| Million parameters/s | 718-815 | 762-839 |
| Claims' p99 under traffic, ms | 39, 68, 89 | 78, 86, 97 |
| Largest store, MiB | 233-279 | 263-311 |

The bytes meet their goal. The CPU time fell by 14%, and the goal was a third. The rate is unchanged within its range, since loopback has no link to saturate.
Claims' p99 may have risen; the ranges overlap, and it was not traced.

## Each change

Single runs on four busy cores, with 24 million parameters and 2,500 sessions. Their CPU times resolve about 10%, so the counts are the evidence.

| Change | Its own gain | Stores' CPU-ms |
|---|---|---|
| Before | | 4.6 |
| **One copy per zone.** Both replicas could land in one zone, since each only avoided the sender's. | No fold reads between zones, from 0.21 | |
| **One validation.** The entry store sends its norms with the last chunk, and replicas check the digest. If the member continues at a replica, that one first validates what it has. | Validation was 7.6% of the stores' time under the GIL, and is 2.8%. | |
| **Downloads from the gateway's own store,** which fetches a missing chunk once within its zone | Relayed downloads 1.54 to fills of 0.05 | 4.5, with the two above |
| **Batches** of up to 32 reads, with one thread for a server's disk reads | A member's 24 reads per task take 5 requests. | 4.4 |
| **Pieces of 1 MiB,** `SO_RCVLOWAT` at both ends, no query before a fast upload, and no scrub of new files | Socket callbacks per update 147 to 123; upload and replication requests 11.4 to 7.6. In a microbenchmark, sending 0.34-0.38 to 0.29-0.31 CPU-ms per MB, and receiving 0.26-0.35 to 0.22-0.24. | 4.2 |
| **Large anchors from their receipt stores,** each through the gateway on its own node | With an anchor of 168 MB and caches of 64 MiB, fills per byte of it fell from 0.72-0.79 to 0.04-0.07, and the stores' CPU time by 28-33% (three alternating runs of four joins). | Not in these runs |

## Choices

| Question | Answer |
|---|---|
| Push a version to every store, or fetch on demand? | On demand, since in a small collective most servers have no reader of a given version. With 16 members, fills were 0.94 bytes per uploaded byte, against 1.33 relayed. |
| Cache in the gateway or in the store? | The store. A bulk connection ends there, and the gateway's event loop carries claims. |
| How does a store learn where a blob is? | The request names the receipt stores. The store's own view of the ledger can be a second old. A store of release 0.6.0 ignores the field and answers `not_found`, so a member needs no version check. |
| What does a failed fill return? | `not_found`, after which the member reads from the receipt stores as before. A retryable error would make it suspect a healthy store, also for uploads. |
| When does a chunk leave the cache? | When nobody reads any chunk of its superseded version. Idle time per chunk would fail at 8 billion parameters, where a server's members read one chunk about every 8 s. |
| One streaming request per transfer? | Not built. Requests of 4 MiB under a window keep credits, limits, TLS as the fallback, and resumption at any offset on any store. |
| Encode while uploading? | Not built. A blob is addressed by its digest from its first chunk on, and a sample is cut only at the submission. It needs a second way to name partial uploads. |
| Skip BLAKE3 on replicas? | No. It would save about 3% of a store's time, but a replica's prefix may come from an earlier, different upload under the same name. |

## Slow links and faults

| One run each, through a TUN device | 0.6.0: down; up, s | Now |
|---|---|---|
| 4.4 MB at 1 Mbit/s, 300 ms and 2% loss | 42.6; 42.5 | 44.9; 42.7 |
| 48 MB at 20 Mbit/s, 80 ms and 0.1% loss | 28.5; 24.0 | 26.3; 24.0 |

`store_faults.py` on nine nodes lost no update in one run, and acceptances paused for at most 0.8 s. Members and servers of 0.6.0 each downloaded the same bytes with the other side at this release.

## Wrong guesses, and what is left

- We expected most of the CPU time to go with the relay. Splicing was cheap: the gateways lost 0.3, and their remaining 0.6 is sessions and claims.
- We expected batches to halve the stores' time, because the interpreter had 38% of it, and the cipher, hashes and socket copies 15%. The stores' total fell by about 4%, which those runs cannot resolve.
- A store still spends about 100 ms on an update of 6.4 MB with its download of 16 MB: sending 23, receiving 19, hashing and validating 15, writing 10 and reading 9. Per byte, its sockets cost twice
  what they do in the microbenchmark. It sleeps about 245 times per update, so cold CPU caches are the likely cause; that was not measured. Fewer bytes, as from sampled uploads, remove most of these.
- Members' CPU time, which these changes hardly touch, was 17 on the 32-core machine and 7 on the four busy cores. So figures from different hosts do not compare, and neither do those of the prototype.
- With 16 members on nine nodes, the copies of stored versions are 6.6 to 9.1 bytes per uploaded byte. Only checkpoints in place of stored versions can remove those.
- A fill leaves a slow store only after a hedge at 2 s, and a member after one at 5 s. `transport/store_choice.py` has both.
