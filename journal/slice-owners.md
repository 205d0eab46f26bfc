# Slices with owners, and early folds

**Problem.** At the second target's load, a version of 250 updates took 9.3 s, and 18.7 s at a round's end. A slice spent 62% of that waiting for updates, although most of them had been stored half a minute earlier.
An aggregator cached at most 0.9 GiB, and the scheduler gave any idle aggregator another's slices. So a model above 50 million parameters per aggregator was read again for every version: 14 bytes per parameter, against 0.27 for an update.

## Design

- **Owners.** `assign_owners` is rendezvous hashing with loads that differ by at most one slice, because a version waits for the fullest aggregator. With 477 slices on nine aggregators, removing one moves 60 to 67 slices, of which 53 must move.
- **Early folds.** Twice a second the active aggregator sends each owner `PrepareSlices`: the base version, the updates accepted since, and its slices. The owner loads what it lacks and adds the new updates.
- **`FoldSlice` is unchanged, and alone decides the result.** An early fold is used only if its updates and weights are a prefix of the request's. After a skip, a restore or a change of the active aggregator, the owner otherwise starts again from the base version, whose arrays it never modifies. So nothing needs a lease or a fence, and cluster version 5 lacks only the early folds.
- **A slow owner** keeps its slices until twice the time of the first idle aggregator has passed, and at least 2 s. Taking them earlier would cost a load and all additions.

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
