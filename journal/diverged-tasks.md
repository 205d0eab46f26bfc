# Refusing a task whose training has diverged

## Problem

[The argument](plausible-lies.md) that K43 belongs to the threat model called the client the faulty party. A review refuted that: with too high a learning rate, `train_model` and `train_task` are correct and have the loss.
Six steps of AdamW at 0.03 took distilgpt2's loss from 1.0 to 44. The delta was 0.54 times the model's norm, against a limit of 4.

The losses cost nothing to keep, but each is of another batch, and only the first is of the task's initial weights. A false refusal ends the member's program, so the rule has to allow for that noise.

## Decision

The losses stay on the device, and are read once before the submission. `integrations/steps/divergence.py` compares the last quarter of the steps, at least 3, with the largest of the first 1, 2, 4, ... losses.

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

## Withdrawn: the first batch at the final weights

The code is `experiments/final_loss_check.patch`.

The steps' losses show nothing of a task of under four steps, or of the last steps of any task. Two loss functions can agree in value and gradient at the initial weights and differ at the final ones,
so every fix has to call the member's function again.

| Option | Result |
|---|---|
| Hold a batch back | A task of one record has none to spare. |
| Repeat only the model's forward pass | Its output has the loss only in Transformers. |
| Evaluate before and after, in evaluation mode | Two more calls. Detection models return no loss in that mode. |
| Repeat the first call | Built. Its loss at the base is known, and it costs one forward pass per task. |

The patch keeps the batch, the modules' modes and the global generators' states, so dropout and sampled noise are the same. The call gets copies of the modules' buffers, tensors and lists.
State outside the modules, or a parameter that the forward pass itself writes, is not restored. A call that fails is repeated with autograd, for gradient penalties; a second failure is logged and refuses nothing.

The limit is a ratio times the larger of the first loss and a floor, times exp(c / n) for n terms. Tasks that this or the first rule refused, with 12 seeds of the small problems and from one step up:

| Ratio, floor, c | Honest, distilgpt2 (17) | Honest, small (8,627) | Diverged, distilgpt2 (18) | Diverged, small (2,325) |
|---|---|---|---|---|
| The first rule alone | 0 | 2 | 9 | 574 |
| 3, 3, 18 | 0 | 2 | 15 | 886 |
| **2, 3, 18** | **0** | **3** | **17** | **915** |
| 1.5, 3, 18 | 0 | 5 | 18 | 947 |
| 1.5, 0, 18 | 0 | 6 | 18 | 1,205 |
| 1.5, 3, 9 | 0 | 16 | 18 | 1,266 |
| 1.5, 3, 0 | 0 | 204 | 18 | 1,793 |

I had expected that the same batch needs no allowance for its size. The last row refutes that: correct training on other records often raises the loss of one or two. For the same reason, n counts items
if the batch has a tensor with one value per item, such as a text's class. The constants were chosen on these tasks.

An independent test then showed that a second call of the member's function is not harmless, so the check was removed and K43 stays open:

- If the call fails on one rank after a collective, only that rank repeats it, and all ranks hang.
- It refused correct training. A mean over the positive losses is NaN once the batch is learned, and a `TransformerEncoderLayer` with a float mask returned NaN without autograd.
- `Embedding(max_norm=1)` writes in its forward pass, which changed the submitted weights. The distilgpt2 example counted the extra call as a repeated window.
- Accumulation in a `Trainer` multiplied the floor, which hid a rise from 5.2 to 12.5.

## Rejected again: the first batch at the final weights, without those defects

`experiments/first_batch_replay.patch` repeats the first call in `train_model`, `train_task` and `fit_task`. A dispatch mode raises instead of starting a collective operation, so no rank waits for another.
A call that fails or is not finite gives no verdict, a call that has written a parameter is not repeated, and a `Trainer`'s loss is divided by its batch's share of the step.
The limit is 2 exp(c / n) times the first loss, with c = 18 for a cross-entropy and 64 otherwise. Tasks refused, with seeds 100 to 111 (distilgpt2: 100 and 101), after choosing the constants on seeds 0 to 11:

| | Honest, distilgpt2 (40) | Honest, small (9,865) | Diverged, distilgpt2 (33) | Diverged, small (2,662) |
|---|---|---|---|---|
| The step losses, with a reference of at least 3 | 0 | 1 | 16 | 578 |
| With the repeated call | **6** | 1 | 27 | 843 |

The call took 0.68 to 0.85 s of CPU time, against 2.3 to 3.3 s for a step of distilgpt2 on 256 tokens: 1% of a task of about 30 batches. It was rejected for two reasons:

- A loss function that counts, logs or keeps state outside its modules would silently see records twice. The contract gives each item to the loss once.
- One batch is not the task. The six refusals are prefixes of one run of AdamW at 0.001. Its repetitive first batch went from 0.6 to between 12.6 and 17.9, and the held-out loss from 4.5 to at most 6.0.

## Late damage, and classifiers

Both changes use only the losses of real steps.

- From 12 steps, the smallest of the last three losses per token is compared with the largest of the first half, and the smallest of the last two with ten times that. After 28 steps of distilgpt2 with SGD at 0.001,
  a rate of 0.3 was refused from its third step, and 0.03 from its fourth; the rule of the last quarter refused neither after five (one run each). None of the 40 honest tasks above was refused.
  Without tokens the rule found only 3 more of 2,628 diverged tasks, and one outlier's windows may fill the last steps, so it does not apply there.
- A loss per item has a reference of at least 1 instead of 3. On seeds 100 to 111 that refused 620 instead of 578 diverged tasks, among them 14 instead of 1 of 394 classifiers, and still 1 of 9,865 honest tasks.

## Recipes: a sample at the initial and the final weights

None of those failures applies to `bodega train`: it has one rank, and its loss is the cross-entropy of a Transformers model. It evaluates up to 16 of the task's sequences without dropout, before and after the steps.
With 256 sequences that adds 32 forward passes to 256 forward and backward passes; the time was not measured. This check replaces that of the step losses, whose error advised options that a recipe lacks (K273).

The mean and three quarters of the sequences must rise by over 0.5 + 3 / n for n labels. `diverged_recipes.py 1 labels text mixed` trains distilgpt2, whole and with LoRA, for 1 to 6 steps on 1 to 24 sequences
of prose, repetitive text or random labels. The constants were fixed before this seed:

| Rise of the held-out loss | Tasks | Refused |
|---|---|---|
| Up to 0.5 | 54 | 0 |
| 0.5 to 2 | 1 | 0 |
| Over 2 | 17 | 13 |

The mean alone would have refused two of the 54: at 0.0003 on half repetitive text it rose by 0.8 and 1.7, and the held-out loss by 0.1 and 0.2. Requiring three quarters cost two detections, each with three sequences.
In the other two misses, one step lowered the loss of the task's only sequence and raised the held-out loss by 4.2 and 5.6. A sample from earlier tasks might show that, but correct training also forgets those.
Every measured task starts from the base model; tasks late in a run, where the loss no longer falls, are not measured.

On a real cluster, with random labels and tasks of two steps, LoRA at 0.1 was refused (6.96 to 36.2), and all 12 tasks at 0.001 were accepted.

## The member's own loop

During an iteration of `iter_steps`, a forward hook copies the `"loss"` that the model returns, on its device. `submit_weights` applies the rule of the step losses, in one collective that every rank reaches whether or not it has any loss.
A step is ignored if one of its batches is untrained, and only the first call of an L-BFGS closure counts, since the others are trial points.

## Tasks of two or three steps

They give no estimate of the noise, so the smallest later loss must exceed a fixed ratio times exp(18 / n) times the reference. Tasks refused, with 12 seeds of the small problems; the rule was chosen on these tasks:

| Ratio | Honest, distilgpt2 (11) | Honest, small (2,584) | Diverged, distilgpt2 (9) | Diverged, small (584) |
|---|---|---|---|---|
| 3 | 0 | 6 | 5 | 182 |
| 10 | 0 | 2 | 4 | 158 |
| **10, only if the terms are tokens** | **0** | **0** | **4** | **0** |

In the second row, an outlier took a regression's loss from 554 to 59,945 at an unchanged held-out loss. No ratio prevents that, so regressions are exempt.

The only loss of a task of one step is of the initial weights. Comparing it with earlier tasks or with a uniform prediction would judge the other members' updates, and not this one.

## Ordered data

All tasks above had their batches in random order. A regression on a text's word count, in batches sorted by length, was refused although its held-out loss fell: sorted targets can produce any trend.
No order takes a cross-entropy far beyond the logarithm of the vocabulary's size, unless the model is confidently wrong. So the statistical rule now applies only where `train_model` or `fit_task` has shuffled the records.
Elsewhere the batches must have no possible regression target, and the loss must also cross 13, that of a uniform prediction over 440,000 tokens.

`iter_steps` and `train_task` get the narrow rule even when they shuffle, because programs of 0.4.0 use them, and one false refusal in 11,892 tasks would end such a program.

## What it misses

This list is for the check of the step losses.

- Every regression and classifier, except in a shuffled `train_model` or `fit_task`.
- An own loop without `iter_steps`, or whose model returns no loss or is called inside a compiled function.
- Every task of one step, those of two or three steps without tokens, and a divergence in the last two or three steps, or without tokens in about the last fifth. Losses that are not finite are ignored.
- A loss that stays below 9 per token or 3 per item, or that falls again without recovering. It refused 14 of 394 ruined classifiers, and in all 1 of 8 distilgpt2 tasks that diverged at 0.01.
- Most divergence of a regression at batch size 1: it refused 30 of 248, against 163 of 183 at batch size 32.

The withdrawn check still missed a first batch whose loss stays below 6 or less than doubles, and most divergence with one or two terms per batch. None of six distilgpt2 tasks whose held-out loss rose by a factor of 1.5 to 3 was refused.
Repeating more batches would lower the limit for small batches, but their losses at the base need further calls.

## What no program can decide

- **A harmful update that lowers the member's loss.** One member has flipped labels, and another has the same bytes as correct labels. The library's inputs are equal, and the verdicts must differ.
- **A rise that correct training also causes.** Weight decay, the noise of DP-SGD and a restarted warmup raise the loss on purpose. The same optimizer may be a mistake, so each limit refuses a correct task or admits a harmful one.
  This does not show that the chosen limit is the best one.
- **The member's own loop.** The library sees batches, gradients and weights, but has no loss function. The two functions above give it identical inputs.
  A review refuted this for models that return their loss, which a forward hook now reads.

A reviewer who had not written the first two arguments tried to refute them.

**The first holds**, and its case is in [the threat model](../docs/security.md#plausible-but-wrong-updates). Each attempt needs an input that a run does not have:

| Attempt | Why it fails |
|---|---|
| Refuse a task whose initial loss is high | A new language or class has a high one too, and at random weights flipped labels do not. |
| Compare the update's direction with the other members' | The first or only member has no others. Of two groups that disagree, either may have the correct labels. |
| Evaluate on the operator's held-out records | That adds a trusted definition of harm, which the servers lack. It also passes any harm outside those records. |

**The second is refuted**, so its cases stay in K43. The intent behind a rise need not be inferred: `allow_rising_loss` states it, so the two programs have different inputs. What remains is the noise of the estimate,
which more evaluations reduce. The recipes' check and the repeated call both refuse tasks of one step, and the lower reference above admits fewer harmful tasks without refusing another honest one.
The obstacle is the decision not to call the member's function again, and not undecidability.

## Rejected: a lower early limit for a pretrained model

Honest distilgpt2 updates reached 0.012 times its norm, so I expected room below 4. But even certain knowledge that a checkpoint is trained gives no limit (one run each):

| Trained checkpoint, AdamW | Held-out loss | Delta over the model's norm | Root mean square |
|---|---|---|---|
| distilgpt2, 6 steps at 0.003 | 4.97 to 8.37 | 0.06 | 0.009 |
| distilgpt2, 6 steps at 0.01 | 4.97 to 10.99 | 0.20 | 0.028 |
| A GPT-2 of two layers, from prose to code, 1,500 steps at 0.001 | 4.02 to 1.86 | 0.59 | 0.043 |

The honest update is the largest by both measures. Its size depends on the members' data and task length, which `init` does not know. An operator who knows them sets `--max-rms`.

## Tests

`tests/integrations/test_divergence.py`, `test_step_losses.py` and `test_recipes.py`; two ranks in `distributed_member.py`.
