# K43: With fewer than four members, only the absolute limit applied

**Found by** the model that wrote the [outlier limits](outlier-refusal.md).

**Symptom.** After honest updates with a root mean square of 0.01, one of 999 was accepted.

**Cause.** The relative limit needs three other members, because one tiny trial run would otherwise set it.

**Fix.** Until then, the largest accepted update stands for the median. A maximum cannot be lowered by a trial run, and if there were only trial runs, the limit is still half of the initial model's norm.
With only that floor, one trial locked out the honest members of a model with a small initialization. So until two other members have a sample, a root mean square of 3 always passes.
The run's first update is compared with the initial model. The operator's guide has the table.

**What remained in 0.4.0.** Nothing shows the honest size of a run's first update, so it may have 30 times the initial model's norm, or a root mean square of 3 if that is more. A trainer that diverges
by less than 30 times per task raises the limit as it goes. Runs of earlier releases lack the initial norm, and count as starting from zeros.

**Tests.** `test_largest_accepted_update_sets_the_limit_until_there_is_a_median` and the next in `tests/ledger/test_outliers.py`.

**Cost.** An honest first update that is far larger than the model needs a higher `--max-ratio`. One new field in the manifest. The change starts with [rule version 4](k38-stated-work.md).

## The model limit, from cluster version 5

An update that no other member supports may now have 4 times the initial model's norm instead of 30. The floor for small initial weights fell from a root mean square of 3 to 0.05, except for
models with few weights; that for a model of zeros fell from 30 to 10. A member's own updates no longer raise this limit. Buffers and integers are compared from the first other sample on.
The library's own loops [refuse a diverged task](diverged-tasks.md). What is left for the servers is [in the threat model](plausible-lies.md).

I first chose half of the model's norm. [Real training](honest-norms.md) refuted that: an LSTM's first long task moved it by 1.7 times its norm.

**Tests.** `test_initial_model_limits_the_first_update_and_outweighs_trials` and the next two, and `test_huge_integer_change_is_refused_before_three_members_have_submitted`.

## A language model that collapses

A model testing the weights ruined distilgpt2 with a rate of 0.005. The check of the step losses needed a threefold rise, but such a model relearns the tokens' frequencies and settles at a loss of about 7.

The check now also refuses a spike beyond a uniform prediction, if a plateau above the first loss follows. Both must stand out from the plateau's noise.

| Refused | Earlier rule | A rise by 2 nats (rejected) | Spike and plateau |
|---|---|---|---|
| 12 ruined distilgpt2 tasks: prefixes of 12 and 16 steps of six runs, at rates from 0.003 to 0.01 | 0 | 8 | 9 |
| 6 prefixes of 6 steps | 1 | 3 | 0 |
| 12 prefixes at 0.0001 and 0.001 | 0 | 0 | 0 |
| 10,800 honest tasks, resampled from distilgpt2's losses on six kinds of text, with batches of 1 to 8 | 0 | 267 | 0 |
| 3,600 with those losses doubled | 7 | 312 | 1 |
| 3,600 with exponentially distributed losses | 0 | 18 | 1 |

The resampled tasks do not learn, which is the worst case. The rule was designed on the runs of one of the two data sets. It misses tasks of fewer than 8 steps, and a collapse without such a spike. On a cluster, at 0.005, it refused one of one tasks of `train_model`, and one of two of `train_task`. A lower early limit on the servers was not tried. `tests/integrations/test_divergence.py` has the cases.
