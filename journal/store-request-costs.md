# What an update costs a store

**Problem.** In `bodega bench --scenario model`, stores took 8.3 and gateways 1.4 CPU-ms per million parameters, against a goal of 2.2 for both.
All figures below are from six cores of a virtual machine whose cores and disk had other load, so single runs differ by 20% or more.

## The account

Counters in all three stores, per update of 3.2 MB with its download. One window of 7.5 s each; the second had 1,000 sessions instead of 4,000, and its counts of threads include a version.

| Per update | Before | With ranges |
|---|---|---|
| Upload; replication; third copy requests, without those for credit | 5.0; 4.7; 3.3 | 1.1; 1.0; 0.9 |
| Reads of the update by servers | 21.2 | 10.1 |
| Reads by members | 9.3 | 11.8 |
| Thread hand-offs for writes | 13.7 | 4.7 |
| Page faults | 1,828 | 329 |
| Context switches | 329 | 266 |

Serving 7.8 MB of updates read 14.5 MB from the disk, because an aggregator's range of 557 KB, or a header, read and verified whole chunks. The chunk cache kept these, so its buffers were never reused.
Repair passes, collection and the self-check each took under 1% of the time under the GIL. We estimate that a request costs as much as 500 KB of payload.

## The changes

| Change | Its own gain |
|---|---|
| **Ranges.** A request carries up to four chunks: half of the window, so one on a slow link. A store buffers 4 MiB per write, within 128 MiB in all. Servers read any range, verified by checksums of 64 KiB that exist only in memory. A repair verifies the digest, and takes the norms from its source. The stored format is unchanged. | Stores 6.1 to 5.1, and 625 to 307 MiB; one run each with 1,000 sessions |
| **Bursts.** Records share a system call, a download refills half of its window at once, and the window outlives the download. | In a microbenchmark, the store 0.54 to 0.43 and the relay 0.40 to 0.31 ms per MB; medians of five |
| **Handover.** A gateway passes a member's socket to the store on its own node. | Gateways 1.25 to 0.62; one run each with 2,000 sessions, the second at 1.5 times the throughput |
| **`SO_RCVLOWAT`** within a record, with a poll every 0.1 s so that slow transfers still report progress. | Receiving at 20 Mbit/s with an MTU of 1,500: 49 and 99 to 3.3 and 3.5 ms per MB |
| **One chunk per store in the disk's queue** | Claims' p99, below |

| `--sessions 4000 --active-members 32 --rounds 0 --duration 25`, two alternating runs | Stores | Gateways | Largest store, MiB |
|---|---|---|---|
| Before | 5.5, 5.7 | 1.3, 1.3 | 855, 792 |
| After, also with the aggregator's batches and smaller versions | 3.3, 3.3 | 0.6, 0.8 | 283, 306 |

The goal is missed. Updates of 1 KB cost the stores 793 and 1,155 µs, against 1,076 and 913 before.

**Loopback hid the largest cost.** Its packets have 64 KB. On a member's link, each packet of 1.4 KB woke the event loop, which costs more than all other work on the update.
The benchmark does not show this gain. Uploads over TLS, or through the relay to another node, still wake the gateway for each packet. The kernel had no netem, so the low-water mark was not measured with a long round trip.

**The benchmark overstates two gains.** With three nodes, all uploads and two thirds of the downloads are local; with nine, about 45% of the bytes are. A member at 20 Mbit/s keeps one chunk per request.
A gateway could hand over to every store of a test cluster on one host, but does so only within its node.

## Claims under model traffic

With 16 members and 20 million parameters, each of the slowest claims spent 13 to 75% of its time in one sync of a Raft log. Those syncs had a p99 of 34 ms, against 3 ms when quiet.
A sync waits for all bytes in the device's queue, and a deeper queue gave this disk little more throughput:

| Concurrent direct writes, two runs | p99 of a 4 KiB sync, ms | MB/s |
|---|---|---|
| None | 4, 4 | |
| 8 of 4 MiB | 54, 53 | 795, 1,029 |
| The same without their own syncs | 62, 62 | 891, 1,061 |
| The same in the idle I/O class, which can starve | 25, 29 | 789, 709 |
| 8 of 512 KiB | 12, 14 | 896, 891 |
| 1 of 4 MiB | 10, 12 | 741, 779 |

So the stores' fsyncs, which we suspected, are not the cause. With one write of 1 MiB at a time per store, claims' p99 was 30 and 32 ms, against 79 and 147 with unlimited writes of 4 MiB; quiet, it was 8 to 20.
Three stores shared the disk there. The cost is that a store writes at most 1 MiB per device latency, which a network disk may show; that was not measured. Reads are not limited.

## Rejected, and wrong guesses

| Option | Verdict |
|---|---|
| Keep written updates in memory for the aggregator | The profile suggests 15% in the benchmark. At the target, 512 MiB would hold a third of a store's pending updates. Not built. |
| Encrypt a download once for all members | Encryption is 7% of a store's time, and under half of that is for members. It needs keys that outlive a revocation. Not built. |
| Pieces of 1 MiB instead of 256 KiB | 0.41 against 0.43 ms per MB, but each stalled connection would keep four times the memory. |
| `SCHED_BATCH` | A quarter of the wake-ups, but 0.55 against 0.43 ms per MB. |
| Contiguous planes in the norm's NumPy code | 0.47 against 0.54 ms per update. |

- Replication first waited for the uploader's next chunks before it read its peer's replies, while the uploader waited for those replies. Progress is now recorded when a reply arrives.
- With a window of one chunk, a short read followed by a full one made the refill loop spin.

## What is left

In one profile, the cipher, the two hashes and the kernel's socket and file calls are about 46% of a store's time, the interpreter 32%, the GIL and thread wake-ups 6% and NumPy 4%.
No function dominates. Most requests are now reads of one slice, by members and aggregators, so larger slices or a request with several ranges come next.

`store_faults.py` lost no update in two runs. Acceptances paused for at most 1.3 s, but for 4.4 s during one pause of a store. Five further pauses took 0.3 to 1.1 s.
That pause follows the restart of another store, which was still loading 3 s before it in the second run; the slow run was not traced.

## On 32 idle cores

With the aggregators' changes, three alternating runs took 11.5, 9.6 and 9.6 server CPU-ms per million parameters, against 31.6, 28.3 and 26.9 for 0.4.0. Before both sets of changes it was 13.9.
Six busy cores of another machine gave 5.7, and eight of the idle machine 8.5, so neither predicts the other, and the core count explains little of the difference. Its cause is not traced.
One `vmstat` sample showed 46% I/O wait at 260 MB/s of writes, so the disk may bound the rate of 855 million parameters/s. `perf` raised that run's cost to 13.9, and its own polling led the profile.
