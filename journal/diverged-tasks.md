# Refusing a task whose training has diverged

## Problem

[The argument](plausible-lies.md) that K43 belongs to the threat model called the client the faulty party. A review refuted that: with too high a learning rate, `train_model` and `train_task` are correct and have the loss.
Six steps of AdamW at 0.03 took distilgpt2's loss from 1.0 to 44. The delta was 0.54 times the model's norm, against a limit of 4.

The losses cost nothing to keep, but each is of another batch, and only the first is of the task's initial weights. A false refusal ends the member's program, so the rule has to allow for that noise.

## Decision

The losses stay on the device, and are read once before the submission. `integrations/divergence.py` compares the last quarter of the steps, at least 3, with the largest of the first 1, 2, 4, ... losses.

`benchmarks/aggregation_quality/diverged_tasks.py` trains distilgpt2 at batch size 1, and a two-layer network at batch sizes 1 to 32: squared errors, the same with noise of infinite variance,
a negative log likelihood below 0, a classifier, and FP16 with a `GradScaler`, with and without warmup. A task is *honest* if its held-out loss rose by at most half of its magnitude, and *diverged* if by over twice that.
The tasks are the prefixes of 4 to 64 steps of each run, so they are not independent. These many were refused:

| Rule; each row adds to the previous | Honest, distilgpt2 (46) | Honest, small (5,956) | Diverged, distilgpt2 (36) | Diverged, small (1,757) |
|---|---|---|---|---|
| The loss has tripled | 24 | 353 | 33 | 1,257 |
| The reference is at least 3 | 0 | 195 | 33 | 1,036 |
| The ratio grows by exp(18 / n) for a reference of n tokens or items | 0 | 4 | 26 | 595 |
| **The rise of the log loss exceeds 3 standard deviations** | **0** | **2** | **26** | **574** |
| With 4 instead, my first choice, which missed the review's own example | 0 | 1 | 23 | 554 |

In half of the distilgpt2 runs the first batch is repetitive text with a loss of 0.5, which explains the first row. The two remaining refusals are of tasks whose loss did rise a hundredfold; outliers dominate their held-out loss.

On new seeds, with the constants fixed, the rule refused 0 of 16 and **1 of 11,892** honest tasks, and 11 of 12 and 1,140 of 3,576 diverged ones. The false refusal had six steps and noise of infinite variance.
On a real cluster both functions refused distilgpt2 at 0.03 (4.7 to 24, and 3.4 to 36), and then trained the same task at 0.00005.

Four more provisions have tests, but no measurement. Several ranks share one verdict on their mean loss. The other three only prevent refusals:

- The reference is at least the median loss of the model's previous task, so chance matters mostly in a process's first task.
- A summed loss is divided by its tokens. The reference also grows with the later batches' size, since a `Trainer` does not say whether its loss is a sum.
- In a batch with a float tensor, n counts items instead of tokens: a regression on a text has one term.

## What it misses

- Every task of under four steps, and a divergence in about the last fifth of the steps or the last three. Losses that are not finite are ignored.
- A loss that stays below 9, or that falls again without recovering. On the new seeds it refused 5 of 804 ruined classifiers, and in all 1 of 8 distilgpt2 tasks that diverged at 0.01.
- Most divergence of a regression at batch size 1: it refused 30 of 248, against 163 of 183 at batch size 32.

The first batch's loss at the final weights would remove the noise between batches. That needs a second call of the caller's loss function, which may count its calls or update statistics, so it was not built.
Such a program can exist, so this part of K43 stays a known bug.

A second review looked for a program without that call, and found none. Two loss functions can agree in value and gradient at the initial weights and differ at the final ones, so a task of one step gives the library
identical inputs in both cases. Holding a batch back avoids repeating one, but its records are then given to the loss again in a later task, and a task of one record has none to spare. Replaying only the model's forward pass works
where the output has the loss, as in Transformers; it is the most promising next step. Nothing moved to the threat model.

## Rejected: a lower early limit for a pretrained model

Honest distilgpt2 updates reached 0.012 times its norm, so I expected room below 4. But even certain knowledge that a checkpoint is trained gives no limit (one run each):

| Trained checkpoint, AdamW | Held-out loss | Delta over the model's norm | Root mean square |
|---|---|---|---|
| distilgpt2, 6 steps at 0.003 | 4.97 to 8.37 | 0.06 | 0.009 |
| distilgpt2, 6 steps at 0.01 | 4.97 to 10.99 | 0.20 | 0.028 |
| A GPT-2 of two layers, from prose to code, 1,500 steps at 0.001 | 4.02 to 1.86 | 0.59 | 0.043 |

The honest update is the largest by both measures. Its size depends on the members' data and task length, which `init` does not know. An operator who knows them sets `--max-rms`.

## Tests

`tests/integrations/test_divergence.py` and `test_step_losses.py`; two ranks in `distributed_member.py`.
