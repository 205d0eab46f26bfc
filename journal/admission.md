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

The first definition of "late" was 5 s and two versions' updates. On paper, a run whose folds have a long fixed time would always be late, and lose up to half of its rate for nothing. So the backlog must also grow from version to version, and a store must have 16 members.

## Result

RESULT

## Limits

- **Nothing waits until a version is late**, which took about 25 s here. What is granted by then must drain first. A chunk is the same 1 MiB as in the target, on links 36 times slower, so this benchmark exaggerates that.
- **The backlog's limits stay**: `max_pending_bytes`, `max_pending_update_count`, and one round. They are settings of 0.6.0, and a stopped aggregator has no rate to follow.
- **Not measured:** an overload of the disks or of the aggregators' CPUs, members on slow links, and separate machines. Reads through HTTP caches are not paced.
- **A store does not see its aggregator's incoming reads**, so those get their share only because the rate falls.
