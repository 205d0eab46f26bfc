# K38: One member's stated work or task size skewed the others' shares

**Found by** a model testing the wire protocol.

**Symptom.** One update stated 2³² − 1 tokens. Ten rounds after its member's revocation, equal tasks had shares from 0.0003 to 1. A member that reported at most 100,000 records and
trained 300 got 0.94 among five.

**Cause.** Stated work entered a run-long mean unchecked. The fraction of a reported task that is really trained was pooled over all members.

**Fix.**

| Rule | Why |
|---|---|
| Work counts as at most 64 times the other members' median | The quality table has honest tasks of 32 times. A refusal would lock out such members, whereas the limit barely changes a share that is already near 1. |
| Implausible work is ignored, and the update weighted by its records | A wrapped counter or a sum of token ids then costs the others nothing, even as the run's first update. |
| Reduced work stays out of the run's mean, and a revocation removes the member's part | No lasting effect. |
| After a task that stopped early, a member's tasks count as at most its largest update | Its bound says little. |
| The pooled fraction leaves out the update's own member, and cannot shrink tasks below the mean update | This covers each member's first task. |

**What remained in 0.4.0.** A member that overstated its tokens plausibly weighed as much as up to 64 others: 0.93 of the weight among six.

**Tests.** `test_implausible_work_is_weighted_by_its_records` and the next four in `tests/ledger/test_weighting.py`.

**Cost.** The ledger's log and database have format 4, which 0.3.0 cannot open. The rules change at the first term of the new release: `tests/ledger/test_format_3_replay.py` compares
the replay of earlier entries with what 0.3.0 computed. The live state has four more numbers per member.

## The limit from cluster version 5

No rule can [tell such a member from an honest one](plausible-lies.md), so the question is how much weight unverified numbers may buy.
`simulate.py --problem text --scenario long --members 33 --work-unit tokens --records 32768` has an honest member with half of all tokens. Three seeds:

| Stated tokens count for at most | Its loss | The others' loss |
|---|---|---|
| FedAvg | 2.10-2.11 | 2.75-2.76 |
| 64 tasks (0.4.0) | 2.18-2.31 | 2.45-2.74 |
| 6 other sessions over the same time | 2.52-2.64 | 2.30-2.34 |
| **As many tasks as ran beside it, but at least 6** | 2.19-2.31 | 2.45-2.72 |

I first built the fixed limit of 6, and expected it to cost little. It took 0.3 from the honest member. The chosen limit changes little for a member with up to half of the work, and leaves the others
about half of the weight beside any overstatement: 1/11 each instead of 1/69 among six. With over 64 members the old limit of 64 tasks is the lower one, and stays.

| Detail | Why |
|---|---|
| A task is the upper quartile of the others' statements | With the median, a minority with long records would all be cut to one size. |
| At least 16 tasks until three others have stated tokens | With 6, two honest members at 9 to 1 lost their proportion. |
| A member's sessions divide the limit | Otherwise each would get half. |
| The first member to state tokens is compared with the second | It had no limit, and stayed in the run's mean, by which members without token counts are weighted. If it is too large, it now leaves all estimates. |

**Cost.** An honest member with most of the run's throughput, in long records, gets less than its part: with four others, 0.6 instead of 0.89 at 32 times their rate.
With `--long-speedup 8` its loss is 3.87-4.34 instead of 3.90-4.09; it finishes early, and is mostly forgotten either way.
Splitting its documents into more records lifts that. **Tests.** `test_overstated_token_count_leaves_the_others_half_of_their_shares` and the next two.
