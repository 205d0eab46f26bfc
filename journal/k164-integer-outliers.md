# K164: Integer tensors had no outlier limit

**Found by** the model that fixed the integer mean, from the code.

**Symptom.** A `mean` run accepted a delta of 2⁶⁰.

**Cause.** The stores measured only floats.

**Fix.** Receipts have a third norm, of the integers' deltas. `--max-ratio` and `--max-buffer-rms` apply to it. In the floats' norm, BatchNorm's counters would hide the weights, and the buffers' is
not scaled by the task's size. The median counts as at least the update's record count, since a counter depends on the member's batch size.

**Tests.** `test_huge_integer_delta_is_refused` in `tests/client/test_buffers.py`, and `test_integers_are_limited_by_the_median_or_a_count_per_token` in `tests/ledger/test_outliers.py`.

**Cost.** Stores read the integer tensors. One more field in receipts, stored blobs and the ledger's entries; earlier ones count as 0.

**Two faults of that fix.** Its tester added 10¹² to integers that the others leave constant, since norms of 0 were no samples. And a true token counter was refused if a member's records were over 120 times as long as the others'.

- A norm of 0 is now a sample if the update changes a float. A zero update shows nothing, and neither does an entry of an earlier release, whose integers were not measured.
- The median counts as at least the update's tokens. If it states none, or the run weighs by records, 8,192 per record stand for them.

Each member has one more sample in the live state.

**A fault of the second fix.** The next tester showed that a task of the default size could now add 10⁹ to any integer, and a small one with overstated tokens too.
Each record has at least one token, so a counter adds per token at most what the others add per record. The tokens now count at that rate, up to 1, and at most 2¹⁸ of them per record.
For 4,096 records without stated tokens, the limit is 1.2 × 10⁵ for integers that the others leave constant, and 3.1 × 10⁷ if they count 128 batches.
It now refuses a counter that most members never change and another raises by over 30 per record; that run needs a higher `--max-ratio`.

**From cluster version 5.** Release 0.4.0 assumed that any counter might count tokens. The limit now follows what the others' counters really add, from the first other sample on.

| A task of 4,096 records, where the others | 0.4.0 | Now |
|---|---|---|
| Change no integer | 1.2 × 10⁵ | 30; but 1.2 × 10⁵ if the model has BatchNorm counters, which they may have frozen |
| Add 128, and no tokens are stated | 3.1 × 10⁷ | 1.2 × 10⁵ |
| Are one or two | `--max-buffer-rms` | As above |
| Have not submitted | `--max-buffer-rms` | 30 per token, if every integer is a BatchNorm counter or `position_ids` |

Stated tokens scale the others' samples in proportion, which admits token counters and histograms. Without them, only integers to which the others add at least 4 per record are taken for token counters.
My first version had no margin for unstated tokens, and a real BatchNorm counter over records 200 times as long reached 0.83 of its limit. That margin is now 32-fold.
It also limited the first update of any model. The [independent check](independent-check.md) refuted that: its checksum tensor rightly changes by 1.6 × 10¹², and its first member was refused.
Changes below these limits are [in the threat model](plausible-lies.md).

**A constant beside a counter.** A review added a norm of 10⁵ to `position_ids`, under a BatchNorm counter's limit. A store of a `mean` run now refuses any nonzero delta of an integer tensor whose name ends so.
A fourth norm in the receipts would have changed three formats for the same result. The check starts at cluster version 5, since a 0.4.0 store would otherwise wait for a replica that its peers refuse.
Repairs omit it, since an update that was accepted earlier still needs its copies. `tests/store/test_constant_integers.py` covers both.
