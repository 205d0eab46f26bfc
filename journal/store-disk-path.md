# The store's disk path

**Problem.** The stores took 13.7 of the 27 server CPU-ms per million parameters in `bodega bench --scenario model`. Every chunk went through the page cache,
and every download read its chunks in a thread and verified them again. All figures here are from four cores of a shared virtual machine with ext4.

## Writing and reading

CPU-ms per MiB for files of 4 MiB, with creation, both syncs and the rename. Two runs each.

| Option | Write | Read | Delete | Verdict |
|---|---|---|---|---|
| Page cache | 0.46, 0.46 | 0.06, 0.06 | 0.11, 0.12 | Kept for small blobs, and for popular ones that exceed the chunk cache. |
| **`O_DIRECT`** | 0.22, 0.35 | 0.16, 0.12 | 0.05, 0.04 | Chosen. An update is written twice and read once: 0.8 against 1.2. |
| With `fallocate` | 0.29, 0.28 | 0.16, 0.16 | 0.03, 0.03 | No gain. |
| From huge pages | 0.20, 0.20 | 0.06, 0.08 | 0.03, 0.04 | Cheapest, but [backing a huge page can stall a virtual machine](scale-latency.md). |

Reusing files was not built. Opening, renaming and deleting take 2% of a store's samples, and recovery relies on names never being reused.

**Alignment without a new format.** Direct I/O needs the blob at a block boundary. The record's metadata is a MessagePack array, and msgspec ignores extra elements,
so the padding is one more element. The code of 0.4.0 scanned and verified such a file, so no cluster version gates it. Older, unaligned files are read through the page cache.
The scrub and the check at start-up now read the disk itself; before, they could verify cached pages instead.

**The chunk cache** keeps up to 512 MiB of verified chunks while they are read at least every second or two, and concurrent requests share one read.
Written chunks are kept only until their replication. Keeping them for the aggregator would help the benchmark, where it reads them within seconds, but not the target, where it waits for up to 40.

**The CPU gain is small, and not measurable end to end.** Alternating runs before and after this change alone, in CPU-ms per million parameters:

| Benchmark | Before | After |
|---|---|---|
| `store_disk_path.py`: local work at 0.27 B up and 0.66 B down, from unaligned buffers | 0.84, 0.84, 0.89 | 0.72, 0.78, 1.00 |
| `--scenario model --sessions 128 --active-members 16 --duration 7` over TLS: the stores | 14.8, 13.3, 13.5 | 13.6, 15.2, 15.7 |
| The unchanged gateways in those runs | 7.4, 6.6, 6.8 | 6.9, 7.3, 7.9 |

The guess that the disk path was a large part of the stores' cost was wrong. Direct I/O stays because the scrub needs it, and because gigabytes of pending updates
no longer compete with the tag index for the page cache; that effect was not measured.

After the transport's change, `perf` attributes 7% of a store's time to file system calls, 4% to BLAKE3 and XXH3, 10% to the cipher library, 15% to socket calls and 39% to the interpreter.
So what is left is mostly the cost per chunk, not per byte. [Several chunks per request](store-request-costs.md) followed.

## The third copy

With 16 versions per task duration, an update is pending for up to 40 s. A third copy after 10 s would be made for about three of four updates, and be deleted seconds later.

| Option | Verdict |
|---|---|
| A longer delay alone | After a store's failure, its updates would have one copy for minutes. |
| **The third copy after 10 s** | Still the default. Accepted updates cannot be replaced, so a saving of CPU time does not justify a longer exposure. |
| A longer delay while the receipt stores confirm their copies | Built as `confirmed_third_copy_delay_seconds`, and off. From 10 s on, the third store asks them in each pass, with one request per store. It copies the update if a quorum has not confirmed within 2 s, and after that delay in any case. |

**The delay's cost.** If two disks are destroyed within a few seconds, all pending updates that only they held are lost, not only those of the last 10 s. The fault model has never covered that.
Models, whose loss would end the run, and updates up to 1 MiB keep the 10 s. The gain is computed, not measured.

## Memory

Received chunks have 128 MiB of credit, unsent ones 64 MiB and the cache 512 MiB. Unfinished uploads had no bound: each kept several objects per tensor,
or up to 16 MiB of an incomplete header. A validator now keeps 26 bytes per tensor, and all uploads share 256 MiB, of which one member may use a quarter.
An upload grows only until its header ends, so a refusal wastes little. Evicting the oldest upload instead could keep every upload from finishing under overload.

An oversized update is refused before admission. Otherwise a store without space for it told the member to retry.

## Faults under load

`benchmarks/store_faults.py` kills, pauses, fills and wipes a store for 8 s each while it has unfinished uploads. A file size limit stands in for the full disk.
In two runs with 24 active members, one before and one after the bulk connections, all 828 and 936 accepted updates were in the model. Acceptances paused for at most 0.9 s,
members sent 0.27 bytes per parameter as without faults, and the largest server process ended with 691 MiB.
