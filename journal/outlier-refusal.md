# Refusing outliers instead of clipping them

## Problem

Release 0.2.0 accepted every update of a `mean` run, and scaled the large ones down. Three small runs on a real cluster gave wrong models:

| Run | Expected | 0.2.0 | Now |
|---|---|---|---|
| Every task moves the weights to 1.0. One member does 16 tasks during another's first. | 1.0 | 3.85 | 1.07 |
| 15 equal honest updates, and one of a hundredth of their size from a second member | 0.15 | Eight of them scaled by 0.0016 | 0.1501 |
| A member alone submits 1e30 after ten normal updates | Not in the model | In the model | Refused |

They have one cause. Acceptance makes records done, and the size was judged only afterwards. So a wrong judgement erased training that could
never be repeated. To make it rarer, updates were deferred until a second member had submitted, and then all started from one version.

## Decision

The ledger judges the size *before* acceptance. A wrong refusal now costs one task and tells the member why, while a wrong clip was silent and final. The
limit can therefore be wide, 30 times the median instead of 4, and nothing needs to wait for a comparison.

| Choice | Why |
|---|---|
| The median needs three other members | With one or two, a single tiny trial run sets it. |
| A sample is a member's largest norm | Norms fall as the model converges, and a late member with new data has the norms of the start. |
| A refused norm is a sample too | Three tiny trial runs would otherwise lock everyone out. Now the fourth honest member passes, and then the first three. |
| The upper median | With the lower one, four honest members beside three tiny ones stay locked out. |
| A root mean square of 1,000 for deltas, but 10¹² for buffers | A variance of unnormalized inputs is legitimately huge. Without any limit, a member alone could set one to 1e30. |
| Refusals are replicated, and kept while their session is open | A retry after the operator has raised the limit must not be accepted: the client has queued those records again. |
| The ledger does not end the session | A client that submits in the background would train on under a lease that it believes valid. The client closes it. |

The old median was over the 31 most recent members. The new one is over all, so the samples are mirrored in a NumPy array: 49 µs per update with 4,000 members.

**Left open.** Until four members have submitted, an update between the honest size and the absolute limit is accepted. `status` names that
member later, and the operator can export an earlier version. [K43](k43-outliers-among-few-members.md) has since narrowed this.

## Upgrade

Weights are computed when an entry is applied. A replica that replays entries of 0.2.0 must reach the state that another one saved, so
those replay under the old rules, in `ledger/format_2_replay.py`. The switch is a new field of the entry that starts each term.
The test has 24 random ledgers that 0.2.0 wrote, each saved at up to four indexes; every replay must give the bytes that 0.2.0 saved.

At the switch, deferred updates get the clip factor that a timeout would have given them. I first gave factor 0 to each one above the absolute limit. The killed run of
0.2.0 then ended at 160 instead of 161, because 0.2.0 would have clipped that update to a normal size. Now only one that is still too large gets 0.

## Checkers

Both checkers rebuilt the model from the ledger's own factors, so a look-ahead of 100 passed. They now derive the rounds from the shares, and bound each share by the
work since its base version and each look-ahead by the rest of the first round. Bounds from above cannot see erased updates, so
`tests/aggregation/mean_schedules.py` also lets every task move one weight to 1. Over 5,000 seeded schedules, with 1 to 32 members of differing speeds, task
sizes and record lengths, the weight ended within 0.032 of 1 at p99 after the work of 16 rounds. **One schedule missed the bound of 0.1, at 0.104** (seed 2892). It completed only 12 rounds by
its shares, and its last update was a slow member's with 62% of the weight. No other bound was broken.

## Resetting the momentum: no gain

Short runs still overshoot. I tried resetting a tensor's momentum when a round's step opposes it (`experiments/momentum_reset.py`).
The distances from the fixed point are the median and the maximum of 60 schedules; the losses are of one seed.

| | Today | With the reset |
|---|---|---|
| 4 rounds | 0.048; 0.647 | 0.042; 0.647 |
| 16 rounds | 0.000; 0.068 | 0.000; 0.073 |
| 4 rounds, versions one task old | 0.086; 0.769 | 0.085; 0.769 |
| 16 rounds, versions one task old | 0.001; 0.218 | 0.001; 0.307 |
| Transformer's loss, 32 members; 4 | 1.965; 1.829 | 1.965; 1.838 |

I expected it to cut the worst cases. But a round can oppose the momentum only after the overshoot, and the first such test is at the end of the third round.

## A mask in the initial model

The floors of the limits were fractions of the initial model's norm. A 128 × 128 causal mask of -10⁴ that was no declared buffer raised that norm from 36 to 900,000.
After four updates with an RMS of 0.0001, one with an RMS of 10 was accepted.

| Option | Result |
|---|---|
| Omit the magnitudes from 64 | A mask of -10 or of ones has the same effect, and a model may have only large weights. |
| Clip at a quantile | A small model's masks may be most of its values, and the clipped ones still dominate. |
| Replace `initial_model_norm` everywhere | The weight decay of a trainable mask is honest, and 1% of it is 60 times the new model limit. The replay of 0.4.0's entries needs the old value too. |
| **A trimmed norm for the floors, and the total for the ceilings** | Chosen. A ceiling only caps a limit that other updates support. |

That left the run's first update, which has only the ceiling. Its total norm cannot distinguish a mask's decay from divergence, so the member states the norm of its change to the small weights.
Nobody verifies that number: it stops a broken trainer, not a dishonest member. Later, a member that alone decays a trainable mask is an outlier. By norms it equals the case above.

The estimate reads at most 16,384 values per tensor. One run each:

| Checkpoint | Total norm | Trimmed norm | Seconds |
|---|---|---|---|
| distilgpt2, with its six masks of ones | 2,172 | 1,245 | 0.24 |
| distilgpt2 without them | 1,253 | 1,243 | 0.19 |
| SmolLM2-135M-Instruct | 2,113 | 2,113 | 0.69 |

Values of up to 2 still count, because normalization gains are most of the norm of a small untrained model. So a 1,200 × 1,200 ALiBi bias raises 36 to 86.
