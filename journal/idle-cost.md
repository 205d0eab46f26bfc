# What servers spend on no record

**The problem.** In the [run on nine machines](third-target.md), the servers used 4.3 cores at the second target's load. Paused and without a session, they still used 1.2: registries 0.59, stores 0.46, gateways 0.11 and aggregators 0.06.
That is 12 of the 43 CPU-seconds per million records. The idle figure includes the benchmark's own polls and a slow audit.

**The limit** is the Raft heartbeats: 18 shards and the ledger send 200 a second.

| Found | How | Change |
|---|---|---|
| Each server read 29 MB/s from its disk, idle or not. That is 18 times what members upload, and all that a disk of 30 MiB/s can do. The scrub hashed every large blob again after each pause of 30 s. | The hosts' disk counters. A profile of the threads that hold the GIL showed only 4%. | A file is read in passes 1, 8, 64, and then every 120. A lost copy or a failed read starts that again. |
| The ledger's leader spent 23% of its time on the weight of an update, which read the progress of all 4,000 tasks. With half of its CPU stolen, it saturated at 20 updates/s. | A sampling profiler | Only a task whose size is limited, or above the update's, can be raised by its progress. The others take one comparison: 2.5 to 0.47 CPU-ms per update on one machine, with equal shares in 300 random schedules. |
| The supervisors used 0.064 cores, which no earlier figure had counted. | Their CPU times | A running child costs one `waitpid` per poll, instead of two more file lookups. |
| `bodega audit` read 21 MB/s, and had not finished after 7 minutes. It read one chunk per round trip. | Its link's counter | 24 copies at a time |

**The scrub's price.** Damage to an old copy now stays unseen for up to an hour, instead of a minute in a small run. A store with 100 GB needed that long for a pass before. Reads still verify every chunk, and the small blobs' segments are scanned in every pass.

**What remained** was diffuse. On those virtual machines a wake-up costs 0.3 to 0.8 CPU-ms, and the 54 processes have 5,400 a second under load. Requests per second, counted with temporary instrumentation:

| Receiver | Requests/s |
|---|---|
| Registries | Raft payloads 671, renewals 665, gateways' polls 165, claims 68, reads of the feed 41, all others about 140 |
| Stores | Downloads' reads 315, folds' reads 326, uploads and their copies 56 |
| Gateways | 896 from members, of which 665 are renewals |

No function has over 5% of a registry's profile. Fewer heartbeats or renewals would lengthen failovers, or shorten the outage that a lease survives.

## Fewer wake-ups, and cheaper ones

**Method.** `python -m benchmarks.full_size local --parameters 16800000 --trainers 36 --phase paced:70:0.1` has the second target's sessions, servers and rate of updates, with a tenth of its bytes and records.
It ran on four cores of a busy virtual machine, with the thread's CPU time counted around each callback. A callback costs several times more after a sleep than in a loop: 100 µs for a gateway to hold one renewal, and 50 µs to end an `asyncio.sleep`.

| Event loops of nine servers | Before, two runs | After, one run |
|---|---|---|
| **CPU-ms per second** | 1,217, 1,174 | **1,051** |
| Registries; gateways; stores; aggregators | 586; 292; 188; 78 in the second | 568; 224; 183; 70 |
| Supervisors and key services | 32, 30 | 6 |
| Wake-ups per second | 2,614, 2,634 | 2,150 |

The last run also has other changes of that day, and windows of 10 s vary by 10%, so the registries' and stores' gains are not resolved. On [separate machines](third-target.md#after-aligned-renewals-and-new-trials), one run then took 33.6 CPU-seconds per million records instead of 38.1, on other hosts and with other changes too.

| Change | Its own gain |
|---|---|
| **Members send renewals 0.2 s before the batch interval ends.** The gateway held them until then anyway, and now reads them in a burst. One is at most 0.1 s later than before. | Switched within one run, the gateways' time over the registries' was 0.53 with spread renewals and 0.42 with aligned ones. With clocks and links that differ by ±50 ms it was 0.47, which is nearer to real members. |
| **Huge pages for the heap,** 30 s after the start (`node/huge_pages.py`) | Four of nine servers moved all their anonymous memory during one run. Their time over the others' fell from 0.98 to 0.90 for gateways, 0.98 to 0.90 for stores, 0.96 to 0.91 for aggregators and 0.72 to 0.68 for registries. The product moves at most 256 MiB, which was not measured alone. |
| **A supervisor waits for SIGCHLD** | With the key services, 15 wake-ups per second instead of 130, and 24 CPU-ms/s less |
| **No check of calls while all are long polls** that are not due | A gateway checks once a second instead of four times. All checks took 26 CPU-ms/s, without their wake-ups. A late call is found at the same time as before. |
| **A process under 5% of a core collects garbage every 2 s** | Gateways and aggregators: 12 to 6 CPU-ms/s |
| **A call to the ledger waits for a failed replica** before it looks for a relay | With the last two changes, aggregators wake 100 times a second instead of 160. |

Huge pages had [stalled elections](scale-latency.md#huge-pages) when every large allocation faulted them in, and gained nothing for a busy claim path. Here a thread moves each page once, and the gain is probably that of a cold TLB.
A move locks its 2 MiB, which on such a host may delay one callback by 20 ms. Claims' p99 was 23 to 30 ms with it, and 24 to 41 before.

## What grows with the square of the cluster

`experiments/idle_messages.py` counts an idle cluster's requests per second in the simulator, with one process of each role per node:

| Nodes | 9 | 36 | 72 |
|---|---|---|---|
| Gateways' polls, before | 162 | 1,329 | 5,184, calculated |
| **Gateways' polls, now** | 162 | **460** | **1,371** |
| Raft payloads | 165 | 618 | 1,241 |
| All others | 54 | 217 | 441 |

Only the polls are quadratic. At about 0.5 CPU-ms for both ends, 100 servers with two registries each would have spent up to 10 cores on 20,000 a second, and now make about 3,200.
A poll already returned at once on an expiry or a change of leader. Its other job was to find a silent process, and `gateway/polls.py` now does that without asking everyone:

- The ledger's replicas and one process per zone are polled as before. If that one is late, the gateway pings its whole zone, so a lost zone is found as early as before.
- One silent server is pinged when a call to it is late, or when another process takes over one of its groups. A gateway that sends it nothing suspects its store about a second later than before, by calculation.
- A claim that is newly watched, an idle member or a surplus ends the long wait at the time at which a short poll would have ended. So a cluster in which every gateway has an idle member still polls as before, and each expiry still ends all polls.
- An expiry of over 8,192 claims on one shard does not fit into the stream of ended claims, and at first ended no poll. In the simulator, that delayed the notice by 8 s. A gap in the stream now ends the poll too.

With the rule forced on for every size, 40 random seeds and 73 tests of gray failures, routes and partitions passed. One further test failed, probably because the metric of retransmissions had fewer segments to count.
Nine servers under load then made 117 polls a second instead of 162, for no CPU time that one run resolves. So clusters of up to 32 registry processes keep the earlier detection.

**Each store also worked on every other store's blobs.** It ranked all stores for each new blob, even if three receipts had settled its placement, and each second it walked all logged updates and model blobs.
It now skips that ranking, and between two versions looks only at new updates and its own blobs. CPU-ms of one store for those two steps, with 24,000 model blobs and 8,000 logged updates, in a microbenchmark:

| | 9 stores | 100 stores |
|---|---|---|
| The first pass over all of them | 291 to 87 | 2,257 to 102 |
| Each later pass, once a second | 7-10 to 1.5-3.5 | 9-10 to 0.1-0.7 |

## What is left

The registries have over half of the event loops' time. Raft's flushes take 90 CPU-ms/s, its ticks 43, receiving frames 88, and the handlers of renewals and polls 21 and 18. Socket writes are the largest item in their profiles, at 14 to 32%.

| Not built | Estimated gain | Why not |
|---|---|---|
| One message for a gateway's renewals | 3% | They already share a system call. It needs a second path for authorization, cancellation and errors. |
| Skipping every second tick of an idle registry | 3% | Heartbeats wait for that tick to share a payload, and elections would get a coarser timer. |
| Using real syncs in place of the disk's probes | 2% | The probes also find a full disk and a lack of descriptors. |

A member's renewal costs a gateway a read, a write and two TLS records, whatever is batched. Only rarer renewals remove those, and they shorten the outage that a lease survives.
