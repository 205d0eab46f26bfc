# Folds before members' transfers

**Problem.** On nine machines, 200 clients in a closed loop had 12.9 updates/s accepted and 10.3 folded, until the disks were full. Only a full disk or a backlog of 64 GiB slowed the uploads.

## The collapse

`python -m benchmarks.model_overload` has six servers in network namespaces, with links of 100 Mbit/s, 8 million parameters and 1,024 sessions. Tasks of 600 members end at a chosen rate; each then uploads and downloads, without encoding.
A version is due with 64 updates. At three times the peak, **no version was published in 90 s**, with dense or with sampled uploads. The backlog reached 487 and 1,295 updates. Traces showed three causes:

1. TCP shares a link by connection. A fold has a few, and the members of one store had a hundred.
2. A version's chunks had one member's share of the queue to each replica. Two of four slices were not stored after 80 s.
3. The overdue fold [activated standbys](slice-owners.md#moving-a-slow-owners-slices), and four aggregators folded at once.

**The limit** is the servers' 72 MB/s of outgoing payload. A dense task needs about 11 MB of it with its copies, fold reads and download, and a sampled one 4.8 MB. That allows about 6.5 and 15 tasks/s.

## Options

| Option | Verdict |
|---|---|
| Credits for uploads alone | Rejected on paper. With sampled uploads, downloads fill the links. |
| The ledger delays the start of tasks | It does so already beyond one round. The tasks then start together, and a start affects the backlog only a task's duration later. |
| Socket priorities, or a yielding congestion control | Rejected on paper. They depend on the kernel's modules and queueing discipline, and a cloud's bottleneck is outside the machine. |
| A limit on concurrent transfers | Rejected on paper. Two members fill a link in this benchmark, and 40 in the target. |
| Pause all transfers during a late fold | Rejected on paper. The links idle while the fold computes. |
| **A byte rate per store, which folds use first** | Chosen. A late version shows saturation, whether of a link or a disk, and the store's recent rate shows the capacity. It needs no setting, and delays nothing until a version is late. |

[failures.md](../docs/failures.md#overload) has the rule. The oldest turn is served first, because equal shares would keep every upload unfinished on the disks at once.

## What went wrong on the way

Each line adds one change, in single runs at about three times the peak.

| Step | Result |
|---|---|
| Pacing, with an upload's copies charged at its credit | No version in 90 s. An upload is answered after 2 s even if its copies are queued, so 400 uploads were admitted and waiting, unseen by the rate. |
| One active aggregator, and a rate that keeps falling | The first version after 112 s |
| A version's chunks overtake updates; copies are charged when they are sent. Checkpoints arrived in the same step. | Dense: six versions in 130 s, with at most 42 s between two |
| The same with sampled uploads | The backlog reached 1,563, and the limit of one round stopped all tasks. Granted replies had filled the write buffers for over 10 s. |
| Unsent replies reduce the rate | 1,000. The links stayed full at half the paced rate: members had moved their slow reads to TLS, where the gateway's cache answered, and hedged them at other stores. |
| The stores announce that they are pacing, which stops both | 528, and at most 14 s between versions |
| The same with dense uploads, for 270 s | The backlog reached 888, with 99 s between two versions. The measured rate includes incoming bytes, so it rose above the link's, and copies piled up again. |
| Queued copies also reduce the rate | 478 and 51 s, in 210 s |

The first definition of "late" was 5 s and two versions' updates. On paper, a run whose folds have a long fixed time would always be late, and lose up to half of its rate for nothing. So the backlog must also grow from version to version, and a store must have 16 members.

## Result

These are single runs on four cores of a busy machine, where the links set the rates. Rates are per second, without the first third of a run. "Before" already has checkpoints and routing by progress. No run lost a lease or had an update rejected.

| Uploads | Code | Offered; duration | Tasks finished | Updates accepted; folded | Largest backlog | Longest time between versions | A store's peak memory |
|---|---|---|---|---|---|---|---|
| Dense | After, at the peak | 6.5; 75 s | 6.2 | 5.7; 3.4 | 252 | 29 s | 205 MiB |
| | Before | 19; 100 s | 2.5 | 1.6; 1.0 | 189, and about 1,000 unfinished copies | 64 s | 445 MiB |
| | After | 19; 150 s | 4.6 | 6.2; 6.8 | 533 | 41 s | 332 MiB |
| | After, with 360 members | 19; 210 s | 6.5 | 5.9; 6.4 | 478 | 51 s | 328 MiB |
| Sampled | After, at the peak | 16; 75 s | 14.0 | 15.1; 13.5 | 205 | 13 s | 180 MiB |
| | Before | 48; 150 s | 11.9 | 12.5; 12.9 | 1,511 | 60 s | 249 MiB |
| | After | 48; 150 s | 13.9 | 14.3; 11.4 | 528 | 14 s | 258 MiB |

Only the run with 360 members has the last step above. The rate of folded updates moves in steps of a whole version, so it is the least exact.
Three times the peak thus leaves at least 90% of the limit, except for the dense run of 150 s, whose downloads were still behind its uploads. The slowest 1% of transfers take 54 to 144 s there, since most members must wait somewhere.
At the dense peak, the backlog already grows, and some stores pace.

## Limits

- **Nothing waits until a version is late**, which took about 25 s here. What is granted by then must drain first. A chunk is the same 1 MiB as in the target, on links 36 times slower, so this benchmark exaggerates that.
- **The backlog's limits stay**: `max_pending_bytes`, `max_pending_update_count`, and one round. They are settings of 0.6.0, and a stopped aggregator has no rate to follow.
- **Not measured:** an overload of the disks or of the aggregators' CPUs, members on slow links, and separate machines. Reads through HTTP caches are not paced.
- **A store's disk also keeps the updates since the last checkpoint.** The stores held 9.7 GB after 210 s of dense uploads, of which the backlog's copies were at most 3 GB. No run was long enough to show that figure level off.
- **A store does not see its aggregator's incoming reads**, so those get their share only because the rate falls.
