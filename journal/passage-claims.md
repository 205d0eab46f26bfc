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

## Results

`benchmarks/passage_run.py`, with four mirrors and ten server processes on two shared cores. Every run's model had each passage once.

| Words in segments of under 32 words, with two members and a registry process killed | With leaders | Without |
|---|---|---|
| 2,000 documents of about 50 sentences | 0.02% in two runs, 0.03% in a third | 2.5% |
| 40 documents of about 2,500 | 0 in two runs | 0 |
| 300 documents of about 50 | 0 | 0 |

On loopback, two members rarely claim one document within the same round trip, so most of the gain comes from claiming whole documents, and leaders add little. A longer round trip widens that window; that was not measured.
The worst case seen was 3.4%, in the simulator, with 12 documents and two members cut off.

| Without kills | Records | Passages, first version | Passages, now |
|---|---|---|---|
| Servers' CPU per tag, µs, without tagging | 38, 46, 38 | 67, 71, 76 | 59, 52, 51 |
| Trainers' idle time | 11%, 15%, 10% | 11%, 10%, 10% | 13%, 10%, 9% |
| Claims in the simulator: mirrors; no overlap | 308; 88 | 1,749; 398 | 1,098; 233 |

Two changes between those versions were measured only together. A round was half its intended size, because it drew regions that earlier rounds had emptied. And each deferred stretch had its own requests; it now shares those of the next round.

A takeover first claimed its share without the limit to the records that are due. One overdue passage then made a slow mirror claim all freed ones, and a job with a slow and a fast mirror took 86 s instead of 47; records need 39.

A round is counted in freed passages, but spent in whole stretches. That missed P4 when the member of an anthology died, and a library had each of its sentences in another long book: a round took one or two books.
A round now also claims all overdue passages of other stretches, without those stretches' other passages, which the member would only hoard. Seconds from the expiry to the last claim, with real processes on a busy machine, one run each:

| Freed sentences; length of each book; round trip | Before | Now |
|---|---|---|
| 1,000; 1,000 sentences; 80 ms | 33, and 2 if they are all in one book | 5 |
| 700; 2,000 sentences; 100 ms | 40 | 5 |

## At scale

**500,000 scattered tags.** Ranges take 8 bytes per tag at worst, so a frame of 2 MiB held 260,000. A bitmap was the plan, but its size follows the span of the offsets, which has no bound, and it would be a new format in two logs.
A plain list takes 4 bytes per tag, and 500,000 just fit. Only the request has it: the ledger converts it to ranges, for which its log and the feed already had room. The task's budget of ranges became a constant.

**200 million passages.** `benchmarks/passage_scale.py`, one run each on three cores:

| Version | Peak at 55 million | At 200 million |
|---|---|---|
| Before | 776 MiB | Not run |
| States in two bits, and blocks in arrays instead of objects: 0.5 B per passage instead of 2 | 759 MiB | Stopped at 93 million with 932 MiB, on eight cores |
| Also, a round reads its blocks in steps, and a save copies the states once instead of four times | About 600 MiB | 890 MiB |

The first change was the predicted one, and hardly moved the peak. Tracing the allocations showed the real one: a round read every block with one of its regions at once. A block spans 128 passages *per shard*, so that is 12 times the round with 6 shards, and would be 600 times with 300. The CPU time of those reads still grows so.

**The servers' cost** was 1.6 times that of records with 6 shards (55-57 µs per tag against 33-34) and 2.6 times with 48 (129 against 49), until [done claims](#done-claims) were told apart; the goal is 1.5. Tasks of 65,536 did not help: 33 and 37 µs against 11 with 48 shards, before the following change.
In the simulator, four mirrors on 24 shards sent 7,298 claims, where records need 393. Of those, 5,081 belonged to rounds of freed passages, mostly of one document each, because a round's size was counted in freed passages but spent in whole documents. Taking those together left 4,709.
The limit of this design is about 1,300: a request per shard and round. Each update also makes a log entry on every shard, 720 here against 63. Many members share those rounds of replication, but not the requests; that was not measured.
A miss that grows with the shards can only be removed by rounds that grow with them, which mirrors would pay for in hoarding.

## Done claims

`python -m benchmarks.passage_requests` simulates four mirrors of 102,000 passages on 24 shards. Of its 4,439 claim requests, 2,556 belonged to rounds of freed passages, and won nothing: a notice did not say whether a claim was done or had expired.
Each such round also took the stretch's other contested passages, lost their leader, and claimed them again after the deferral.

| Option | Verdict |
|---|---|
| Trust a notice that says "done" | No request at all. But it has no history mark, and a shard that `force-recovery` has rolled back reports a lost claim as done. The record would be skipped, against P3. |
| Confirm with `LookUpTags` or `RegisterTags` | The first has no mark. The second writes a log entry for a record that is not done, and neither names its claim. |
| **Confirm with a plain claim per shard, late** | Chosen. A member with one record that is certainly not done cannot end, so it asks only once all of its claims are done or accepted in part. It also asks after 30 s, and at once if it waits for its minimum or has too many contested records. |

That left 2,100 requests, against 373 for records, and the job took 23.2 virtual seconds instead of 26.4. Of those requests, 1,091 grant something, 564 are for leaders, and 97 are the confirmations.
On a real cluster the servers' cost is now 1.25 times that of records with 6 shards, and 1.6 to 1.7 times with 48 ([figures](../docs/performance/tagging.md#a-run-of-passages)).
What remains is one grant and one acceptance per shard and task. Leaders only on the lowest eighth of the shards would save perhaps a fifth of the requests, but leave a quarter of the documents of ten passages without one. That was not built.

## Model quality

The first comparison on distilgpt2 trained each corpus to its end, in batches of four rows: 63,865 tokens as records and 59,198 as passages, with held-out losses of 3.638 and 3.642. The benchmark now stops each run at 50,000 tokens.
On pythia-14m, with three editions and still four rows per batch, passages then ended *worse* in all three seeds: 4.72, 4.84 and 4.80 against 4.55, 4.74 and 4.62. The learning rate of 1e-4 harms that model, which started at 4.29, 4.40 and 4.43.
Each further edition leaves its heading as a row of a few tokens, so equal tokens were probably about twice the steps; they were not counted.
With packed rows, equal tokens are equal steps, and on distilgpt2 passages ended lower than records in every run ([figures](../docs/performance/tagging.md#a-run-of-passages)). The model and the packing were changed together, so neither's share is known.

## What remains

- **Declined boilerplate.** A declined segment's tags go to their next occurrence, one at a time. Records skip rows that are identical to a declined one; segments would need the same comparison.
- **Scans**, whose sentences have errors, match only where a sentence has none. [scans.md](scans.md) compares seven ways to match the rest.
