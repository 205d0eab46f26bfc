# Honest updates were refused as outliers

## Problem

A member whose records were 200 times as long as the others' was refused, although its change per token was equal: since [K45](k45-tokens-lift-outlier-limit.md), tokens raised the limit at most fourfold.
To find the whole kind, `benchmarks/aggregation_quality/honest_norms.py` trains one task per kind of member. Long records have 200 times the rows, and so the steps. These are the deltas' norms, of one seed:

| Problem | Initial model | AdamW, short | AdamW, long | SGD, short | SGD, long |
|---|---|---|---|---|---|
| Least squares | 0.51 | 1.6 | 1.5 | 0.79 | 1.5 |
| The same, near zero | 0.00005 | 1.4 | 1.3 | 0.72 | 1.3 |
| BatchNorm regression | 9.3 | 0.67 | 5.0 | 0.71 | 3.6 |
| LSTM | 57 | 5.8 | 55 | 12 | 95 |
| Small transformer | 100 | 1.5 | 22 | 0.55 | 9.2 |
| distilgpt2, LoRA | 11 | 0.81 | 13 | 0.0069 | 2.6 |
| distilgpt2, all weights | 1,253 | 0.43 | 16 | 0.0014 | 0.25 |

I had expected the length to be the cause. The optimizer matters as much: 311-fold for one step of distilgpt2, and 11,000-fold together with the length.

## Decision

| Rule | Result |
|---|---|
| Plausible tokens scale the median in full, up to the [model limit](k43-outliers-among-few-members.md) | Kept. K45's count, 2.5 million tokens per record, is not plausible, and is still refused. |
| 32 times the limit, up to 2% of the model's norm | It still refused distilgpt2 at 1.9 times the limit, and LoRA at 3.6 times. |
| Anything up to 2% of the model's norm | Kept. It has the same worst case, and one constant fewer. |
| For a LoRA adapter, up to a root mean square of 0.005 instead | Kept. An adapter's norm says nothing about the frozen weights that it changes. |

Each kind was then checked after 0 to 3 members of each kind. The largest norm as a fraction of its limit, buffers and BatchNorm counters included:

| | One optimizer | Both |
|---|---|---|
| Tokens are stated | 0.42 | 0.62 |
| They are not | 0.62 | **1.33** (small transformer), **2.41** (LoRA); otherwise 0.62 |

Both refusals are of AdamW on long records after three SGD members with short ones. Without a token count that [equals a diverged trainer](plausible-lies.md), so the error asks for the count.
A run with `--work-unit records` ignores it, and needs a higher `--max-ratio`.

**Cost.** A faulty update below 2% of the model's norm now passes at any ratio to the median. `status` still names its member.

**Tests.** `test_update_that_grows_with_the_length_of_its_records_is_accepted` and the next in `tests/ledger/test_outliers.py`.
