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

**What remains** is diffuse. On those virtual machines a wake-up costs 0.3 to 0.8 CPU-ms, and the 54 processes have 5,400 a second under load. Requests per second, counted with temporary instrumentation:

| Receiver | Requests/s |
|---|---|
| Registries | Raft payloads 671, renewals 665, gateways' polls 165, claims 68, reads of the feed 41, all others about 140 |
| Stores | Downloads' reads 315, folds' reads 326, uploads and their copies 56 |
| Gateways | 896 from members, of which 665 are renewals |

No function has over 5% of a registry's profile. Not tried: one message for a gateway's batch of renewals, at an estimated 1 CPU-second per million records. Fewer heartbeats or renewals would lengthen failovers, or shorten the outage that a lease survives.
