# Slices with owners, and early folds

**Problem.** At the second target's load, a version of 250 updates took 9.3 s, and 18.7 s at a round's end. A slice spent 62% of that waiting for updates, although most of them had been stored half a minute earlier.
An aggregator cached at most 0.9 GiB, and the scheduler gave any idle aggregator another's slices. So a model above 50 million parameters per aggregator was read again for every version: 14 bytes per parameter, against 0.27 for an update.

## Design

- **Owners.** `assign_owners` is rendezvous hashing with loads that differ by at most one slice, because a version waits for the fullest aggregator. With 477 slices on nine aggregators, removing one moves 60 to 67 slices, of which 53 must move.
- **Early folds.** Eight times per version, or after 10 s, the active aggregator sends each owner `PrepareSlices`: the base version, the updates accepted since, and its slices. The owner loads what it lacks and adds the new updates.
- **`FoldSlice` is unchanged, and alone decides the result.** An early fold is used only if its updates and weights are a prefix of the request's. After a skip, a restore or a change of the active aggregator, the owner otherwise starts again from the base version, whose arrays it never modifies. So nothing needs a lease or a fence, and cluster version 5 lacks only the early folds.
- **A slow owner** keeps its slices until it has taken twice as long as the median owner, and at least 2 s. Taking them earlier would cost a load and all additions. They then [move](#moving-a-slow-owners-slices).

| Option | Verdict |
|---|---|
| Each owner follows the ledger itself | Rejected on paper. It needs agreement on the owners, and a long poll per aggregator. It could also get ahead of the version's cut, and would then start again. |
| **The active aggregator sends hints** | Chosen. It sends only updates up to a count that it has read, so its own next cut is never earlier. |
| One hint per update | Rejected on paper. Updates that arrive together share their read requests and one pass over the total. |

## The arithmetic stays

The prototype kept the round's origin, sum and momentum, and computed the weights from them, so that no bit depended on where versions end. While versions are stored, that needs the exact sum in each of them: 8.4 bytes per parameter instead of 4.4, where versions are already most of the stores' bytes.
Without it, an aggregator that takes over would [derive the sum](round-state.md) and get other bits than the owner.

So the sum is still derived at each version. The bits depend on the updates and on the versions' cuts, which the ledger logs, and on nothing else: a total receives its updates in ledger order, one rounded product and one rounded sum each, wherever a batch ends.
Deriving the sum, removing the lookahead, the outer step and the new lookahead are now one kernel, which only reads the base version. That takes a version's arithmetic from 2.7-3.2 to 1.5-1.7 CPU-ms per million parameters, and an early fold needs only its total.
3,600 versions of random schedules, with every float type, buffers, integers, saturation, skips and changes of beta, have the same bits as in 0.6.0.

## Memory

The budget was a constant 2 GiB. It is now a sixth of the machine, which the registries' two thirds and the stores' eighth leave: 16 GiB on a recommended server. A ninth of 8 billion F32 parameters takes 16.0 GB with its totals, so all but a few slices stay in memory there.
The cache counts the buffers that its arrays retain, and not the arrays: a view of a small tensor's sum had kept a slice's whole total uncounted. A full cache evicts nothing, because versions visit the slices cyclically.

| One aggregator | Budget, MiB | Peak resident size |
|---|---|---|
| 64 million parameters in slices of 8 MiB | 1,812 | 1,023 |
| 67 million in slices of 64 MiB, as a model of 8 billion has, without a cache | 2,048 | 1,198 |

So the allowances are generous. Slices of 16-bit weights were not measured.

Each aggregator's node kept a copy of the initial model for ever, and up to four slices each hashed all of it. It is now hashed once, and deleted when version 0 exists. `init` had the whole model resident, because sampling its norm touched nearly every page: 497 MiB for 100 million parameters. It now unmaps each tensor afterwards, and takes 243.

## Result

One aggregator and one store on three busy cores, with 80 million parameters and 16 sessions, one run each:

| | Before | After |
|---|---|---|
| Bytes that folds read, per uploaded byte | 2.13 | 0.99 |
| Updates per version | 6.7 | 5.5 |
| Aggregator's CPU-ms per million parameters of an update; of a version | 3.16; 21.0 | 3.03; 16.7 |

As with round states, a saturated aggregator spends its gain on more versions. With 16 members a version is due as soon as the previous one is published, so nothing is folded early.
With 256 sessions and 20 million parameters, 83% of the additions preceded their version, and no slice was loaded.
With 16 sessions and 20 million, whose slices the old cache held too, the aggregator went from 3.5-3.6 to 2.7 CPU-ms and all servers from 13.7-14.3 to 12.1, together with batched reads. The goal is 8, and the stores alone take 7.6.

**Not measured:** how much sooner a version is published with early folds. We tried 168 million parameters and 512 sessions on one otherwise idle 32-core machine, and five of six runs exceeded their 110 s. In the other, without early folds, a slice spent 84% of its time storing and 11% waiting for updates: all stores and members shared one disk.
The question needs separate machines, where the waiting was 62%.

A member alone with 168 million parameters waits 2.2 to 5.8 s between tasks on that machine, with a median of 2.8 s over 18 tasks in three runs. Its slices spend 54 to 81% of their time storing. [Checkpoints](model-checkpoints.md#the-second-design) address that.

## How often to fold early

At first the hints went out twice a second. On nine servers with 168 million parameters and 6.67 updates/s, that made 75 passes per version over each slice's total and list of updates, and only a fifth of the aggregators' time was arithmetic.
A fold now waits for an eighth of the version's updates. With 1,000 sessions, 16 million parameters and 4 updates/s on three cores, one run each, the aggregators went from 0.89 to 0.60 CPU-ms per million parameters, and 85% of the additions were early instead of 94%.
The stores stayed at 1.6: they still read one range per update and slice. Owners of consecutive slices could read one per update, but rendezvous hashing scatters them. At 8 billion parameters a range is eight times as large.

Each slice's request repeats the base version, whose list of blobs has about 0.45 MB at 8 billion parameters (calculated). It now omits the steps, the differences and the older segments. A store gets that list once per version, instead of every second.

With 4,000 sessions and 12 million parameters, the aggregators have 0.5 of the 1.5 CPU-ms that all model servers should take. In one profile of 765 samples, with 12 active members on three cores, 58% of their time was Python and 18% arithmetic kernels; that run did not finish its checks in time.
So their limit is about 0.1. We infer that the rest is paid per update and slice, for a header, a plan and a range of 18 KB, and so shrinks per parameter with the larger slices of a large model. It was not reduced.

## Eight billion parameters on small servers

| Obstacle | Change |
|---|---|
| `init` wrote the whole model into each aggregator's directory: 1.6 TB for 50, and more than a 32 GiB disk on each. | A node gets a share, and each slice is on two nodes: 1.3 GB each. The scheduler assumes that anyone can compute any slice, so version 0 has a small loop of its own. An upload by the operator would have needed a new right and a new step. |
| A sixth of 32 GiB held four slices in progress, and only 2.2 of the 3.0 GB that an owner keeps. Every version would have been loaded and stored. | Slices in progress give way: two for F32, and one for BF16. |
| A run that was too large started, and stalled after some versions. | The active aggregator sums the stores' spare space before version 0. `init` does not know the disks, and a check per node would refuse a small replacement in an emergency. The number of members is unknown, so it refuses only what one member could not run either. |
| [The disks](../docs/capacity.md#disk): 51 servers need 37 GB each. | None. The old and the new version must coexist, in three copies, and that alone is 14 GB each. With 24 GB free it takes 96 servers, or 63 with three ledger voters. |

A single tensor of 2.24 GB was trained and exported on one machine. An aggregator peaked at 953 MiB, a store at 510 and the export at 148, but `init` at 2,236: it has one whole tensor of its mapped file resident.
The table's figures are calculated. [The disks](disk-reserve.md#undersized-disks), `init` and [the restore](backups.md#a-billion-parameters) have improved since.

## Moving a slow owner's slices

**Problem.** Idle aggregators took a slow owner's remaining slices, which returned to it for the next version, at two loads each. Its slices in flight were repeated only once the active aggregator was idle, and never if that was the slow one.
With one link at 200 Mbit/s, the folds' p99 was 5 to 7 times the healthy one. Under [overload](admission.md), the active aggregator also missed its deadline of 10 MB/s per slice, and four aggregators were active after 47 s, each with its own fold.

Only the active aggregator knows the owners, and a slice's state is a cache. So a move changes only its own assignment.

| Option | Verdict |
|---|---|
| The new owner loads through `PrepareSlices`, and reports when it is ready | Rejected on paper. Versions that follow each other without a pause have no such phase, and those are the ones that a slow owner causes. |
| A capacity per owner, so that a slow one keeps a part | Rejected on paper. Removing one of nine costs the others an eighth more, and needs no estimate. |
| **Both compute the slice, and the first result counts** | Chosen. The *holder*, which delivered the slice last, serves until the new owner wins or finishes within twice the version's time. The same rule returns slices to a recovered owner, and fills a new aggregator. |

It replaces the stealing rule and the overtaking rule. It costs one repeated fold per moved slice.

At first a slow owner got its slices back after 30 s each time. On nine machines, one slower host then lost them five times in seven minutes, and the servers' CPU time per record was a tenth higher than while no slice moved. So each relapse now multiplies that time by four, and a returning owner that is late twice counts as one. That was not measured again.

The first version also gave out the few slices that rendezvous hashing moves between healthy owners, in the middle of a version. A test counted nine folds of eight slices. Those now move with the next version.

**The active role.** It stays with an aggregator for as long as the ledger hears of progress from any owner, and a fold that has run for long may pause for half of that time. A slow active aggregator's own slices move like any others.
If its node has a defect, it also asks a peer to publish, between two versions. Waiting for a standby's timeout instead would cost 2 s or more. [A lease at the ledger](site-loss.md) has since replaced the probes and that request.

In the simulator, with slices of 0.1 s and one owner at 12 s, the first version takes under 4 s and later ones under 1.5 s. So do those during the return, with loads of 5 s (`tests/simulation/test_slow_aggregators.py`).
One run of `bodega bench --scenario slow-server --case link`, with 8 million parameters, then had a p99 of folds of 1.2 times the healthy one, and of claims 1.9 times: 34 ms.

## The price of a move

**Problem.** On nine servers, loading was still 17% of the slices' time. The relapse rule counted only late folds. A node's report of a defect moved its slices at once, and the report's end moved them back at once, in the middle of a segment, where each load is a replay.
Each change also rehashed all slices, which moved 7 to 14 of 477 between healthy owners. At 8 billion parameters, one move from one of nine owners reads 13 to 39 GB (calculated).

| Rule | What it saves |
|---|---|
| Each slice has a *home* among all aggregators, whatever their health. Only an excluded owner's slices move, to the least loaded ones. | The moves between healthy owners |
| A report excludes an owner like a late fold does: for 30 s after its end, and four times as long after each relapse. | With a report that comes and goes every 20 s, one move instead of four round trips (simulated) |
| Slices return only when the base version is a checkpoint. | The replay, which is up to two thirds of a load's bytes and nearly all of its requests and arithmetic |
| Slices leave once the consecutive delays have cost as much as their load, estimated at 100 MB/s per aggregator. A report alone moves them only if that is under 2 s. They stay away for 50 times as long. | All moves for a short disturbance, if the model is large |

The last rule is that of renting or buying: whatever the fault's length, it loses at most twice what the better choice would have. The estimate is 0.6 to 1.2 s for 168 million parameters on nine servers, so those move as before, and 17 to 34 s for 8 billion.
An owner that answers no ping loses its slices at once.

| Option | Verdict |
|---|---|
| Never return a slice unless that lowers the highest load | Rejected on paper. A new active aggregator knows only the homes, so each displaced slice would delay its first version. |
| The new owner copies the state from the holder | Rejected on paper. The holder is the slow machine. |
| The measured time of the last load instead of the estimate | Not built. The first move has none, and it is the one that the rule should avoid. |

The effect on separate machines has not been measured.
