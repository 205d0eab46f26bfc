# Claiming passages, and keeping documents together

## The problem

To the registry a [passage](passage-identity.md) is an ordinary tag. But the client's pipeline was built for independent records: it queues them by shard, shuffles them, and stays on one shard for a whole task.
A document's passages lie on all shards, so that pipeline would hand the trainer every sixth sentence of many books. And shards decide independently, so two mirrors that claim one book at once each win some shards.

## The design

The pipeline's record is a passage, and its index is the passage's number in the source. Registration, notices, takeovers, recovery and exclusions are therefore unchanged, and so are the promises. `client/passages` replaces four parts:

| Part | Change | Rejected |
|---|---|---|
| Tag cache | It indexes documents, and stores each chunk's passage counts beside its keys. Memory has one bit per passage. A read splits its document again. | An index entry per passage is 32 bytes of disk each, and saves only 15 ns per byte read. |
| Backlog | A second index finds queued passages by region of 64. Each shard registers in the source's order, so that whole documents become ready. | A lookup by tag visits every local copy of a boilerplate sentence. With shuffled registration, no document is complete until nearly all are. |
| Claimer | A round claims one leader per stretch, and then the rest. The leader's loser defers the rest for 3 s. | Deferring until the leader's claim ends: a licence sentence as the leader would block an unrelated book for a whole task. The first passage as the leader: editions start differently, and leaders would lie on all shards. |
| Task | A row is a run of entries, and its mark applies to all. The hot queue regroups its entries into the longest runs, however they arrived. | `max_records` in segments would leave a task's size in tags unbounded, and need a second unit in the ledger's predictions. |

The granularity is stored as a value of the manifest's `normalization`. A required feature alone is checked only when a session opens, and `exclude` opens none: a client of 0.6.0 would have excluded whole records, and reported success.

## The minimum update size at the end of a job

The first version required 100 documents or half of a task, 2,048 passages. With four mirrors of 107,000 passages, which take 21 s as records, most members ended with a remainder below that. Each then waits, closes its session and races again.

| Version | Seconds, by run |
|---|---|
| First | 29, 31, and two runs that were stopped after 60 and 100 s |
| 1,000 passages suffice, and the delay before claiming freed passages uses that unit | 37, 40, and one stopped after 70 s |
| Also, a task ends early so that it leaves no remainder below the minimum | 21, 21, 20 |

The first guess, that the units were the cause, was wrong. The cause was the remainder itself: a task ended wherever its last document fitted, so a quarter of the members were left with too little.

## What remains

- **Updates of 500,000 scattered tags.** An acceptance has 8 bytes per range and must fit a frame of 2 MiB, so a task is limited to about 260,000 passages. A bitmap per shard would need 1 bit per offset, in the request, the ledger's log and the feed, from cluster version 6.
- **The servers' cost.** A round costs a request per shard, about three more for its leaders, and another per shard if it defers. Sending the next round's leaders and the due deferred passages with the current round's requests would leave one per shard. With hundreds of shards a round needs to be that many times larger, which was not tried.
- **Declined boilerplate.** A declined segment's tags go to their next occurrence, one at a time. Records skip rows that are identical to a declined one; segments would need the same comparison.
- **The history checker, the simulator's seeds and the independent check** have no workload of passages. The tests of `tests/passages` use the simulated cluster and the fake trainer's sum instead.
- **`status`, the dashboard and `exclusions list`** still say "records" for counts of passages.
- **Scans**, whose sentences have errors, match only where a sentence has none.
