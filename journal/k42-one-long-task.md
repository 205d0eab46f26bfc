# K42: A corpus that is one long task counted for little

**Found by** the model that wrote the [weighting by work](weighting-by-work.md).

**Symptom.** A member with half of all tokens, in one task, got a share of 0.14 to 0.34.

**Cause.** The ledger cannot know the size of a member's first task. The others' small tasks therefore completed eight rounds, and the long one got the lateness penalty.

**Fix.** An update that is larger than the work its base version lacks is late by at most their ratio, and gets at most its part of all work since that version.

`simulate.py --problem text --scenario long --members 5 --work-unit tokens --records 8192`, three seeds, and 5,000 schedules of `tests/aggregation/mean_schedules.py`:

| Rule | Its share | Its loss | The others' loss | Schedules: error at p99; maximum; over 0.1 |
|---|---|---|---|---|
| FedAvg, as measured earlier | 0.5 | 2.53 | 2.49 | |
| Before | 0.14-0.34 | 3.07-3.38 | 2.21-2.28 | 0.032; 0.104; 1 |
| Only the limit on lateness | 0.80-0.81 | 2.75-2.87 | 2.99-3.04 | 0.037; 0.153; 4 |
| The limit on the share only where that on lateness applies | 0.50-0.51 | 2.91-3.01 | 2.43-2.45 | 0.034; 0.104; 1 |
| **0.4.0** | Not measured | 2.91-3.01 | 2.43-2.45 | 0.022; 0.085; 0 |

Under the previous row's rule, the last update of seed 2892 had 29% of the work since its base version, but a share of 0.62.

**What remained in 0.4.0.** The share is FedAvg's, but the loss is not: the others' eight rounds have entered the model at full weight, and a published version is final. Reporting the size early
only moved the loss to the others. The guide promises shares, not a loss, and each rule for the shares in the table that lowered this loss raised the others'. FedAvg avoids that by making them wait for the long task.

The last test in `tests/aggregation/test_mean_schedules.py` showed this with two weights. The loss was 2.47 instead of 1, and under 1.1 with eight tasks. The weight on which the members agree
overshoots by half, since the late delta repeats progress that the model has made.

**That repetition is the cause, and no share removes it.** In the test the model is (1, −1) and the delta (1, 1), so a share s gives the loss s² + (2 − s)², which is at least 2.

**The prototype.** FedAvg averages weights. So I subtracted the model's change since the base version from the delta, if the update has at least 0.9 of the work
that its base lacks and two rounds have ended since. Shares stayed as they are. The long member's and the others' loss, seeds 1 to 3:

| Rule | One long task | Four long tasks |
|---|---|---|
| FedAvg | 2.53; 2.49 | |
| 0.4.0 | 2.91-3.01; 2.43-2.45 | 2.10-2.30; 2.21-2.47 |
| With the subtraction | 2.55-2.58; 2.43-2.44 | 2.10-2.29; 2.27-2.47 |

None of the test file's 151 seeded schedules ends farther from the fixed point, and 5 end nearer. With one round instead of two, 23 end farther.

**Where to subtract.** It needs the base version's weights, and the aggregator cannot derive them: the newest version and its state depend only on sums of deltas, not on the versions between.

- The stores delete a superseded version after 5 s. Keeping each running task's base costs up to one model per session on each store, and a full disk must be able to delete it, after which the result would depend on free space.
- The client has its base. It would have to download the newest version before it submits, and the ledger would have to fix the share first and handle versions that are published meanwhile.
- Using the aggregator's initial model would pass the test, but help only a task that started from version 0.

The first two change the protocol, and the documented rule that the model is a weighted sum of the submitted deltas. The second was built; see below.

**Tests.** The last but one in `tests/aggregation/test_mean_schedules.py`, and `test_first_task_with_half_of_the_tokens_gets_half_of_the_weight` in `tests/ledger/test_weighting.py`.

**Cost.** The others' loss in the table. With four long tasks (`--records 32768`), the last step raised their loss from 2.04-2.12 to 2.10-2.30, and lowered the others' from 2.37-2.68 to 2.21-2.47.
It left all 22 rows of the quality table's seed 1 unchanged to four decimals. The change starts with [rule version 4](k38-stated-work.md).

## Rebasing, from cluster version 5

The client asks `GetRebaseVersion` before its upload. If the leader names a version, the client downloads it and subtracts the model's change from its encoded update (`client/rebase.py`).
I had assumed that the ledger must fix the share first. It need not: the subtraction does not depend on the share, and a version that is published meanwhile is ordinary staleness.
The aggregator is unchanged. The ledger records `rebased_version`, so the checkers still rebuild the model from the trainers' own deltas.

| Choice | Why |
|---|---|
| A request of its own, not a refusal of `AcceptUpdate` | An earlier attempt with the old bytes might still be accepted, and the update would be uploaded twice. |
| A member asks only if its last share was above 0.1, or its task is its first or has more than doubled | Members of a crowd pay no round trip per task. |
| It works on the encoded update | `submit_in_background` returns without waiting for the network. A quantized update is rounded twice, without bias: the noise was 0.035 instead of 0.017 for steps of 1 to 2. |
| Both downloads are rounded to BF16 first | Their random low bits would otherwise change constant tensors. |
| From a tenth of the work since the base, not the prototype's half; and four times the others' task size | See the table. A slow member with a normal task would only pull the model backward. |
| No penalty for lateness | The rebased delta repeats nothing. |

The long member's and the others' loss, three seeds, with `--long-fraction`:

| Its part of the text | 0.4.0 | Rebased | FedAvg, one round |
|---|---|---|---|
| 1/2 | 2.91-3.01; 2.43-2.45 | 2.56-2.58; 2.43 | 2.53; 2.49 |
| 1/4 | 3.43-3.58; 2.07-2.10 | 3.14-3.21; 2.09-2.10 | 2.96-2.98; 2.15 |
| 1/8 | 4.21-4.38; 1.95-1.96 | 4.01-4.14; 1.95-1.96 | 3.36-3.38; 2.00 |

The loss over all text is FedAvg's within 0.03 for 1/2 and 1/4.
With 1/8 it is about 0.05 behind, and the long member's own loss far more: the others' many rounds have moved the model further than one round of FedAvg does.
With four long tasks, the first is rebased: 2.14-2.36; 2.22-2.43 instead of 2.10-2.30; 2.21-2.47, which is 0.014 worse over all text.
With `--scenario mixed --members 6 --records 32768`, rebasing left two seeds unchanged, and raised the third from 1.955 to 1.961.

A member of release 0.4.0 does not ask, and gets the old result. **Tests.** `tests/client/test_rebase.py`, and `test_only_a_large_task_that_missed_rounds_is_rebased`.
