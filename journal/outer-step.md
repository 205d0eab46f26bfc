# The logged outer step

## Problem

The `mean` rule was behind DiLoCo (outer learning rate 0.7, Nesterov momentum 0.9, a barrier) at equal records. With the default encodings and 16 versions per task duration, seed 1:

| Members × rounds | 0.4.0's rule | DiLoCo |
|---|---|---|
| Transformer: 4 × 256; 32 × 32; 256 × 4 | 1.829; 1.966; 2.337 | 1.799; 1.903; 2.258 |
| distilgpt2 with LoRA: 6 × 21; 32 × 8 | 3.935; 4.473 | 3.863; 4.304 |

So transfers and the cadence were not the cause: exact ones had given the same. The step was too short. A constant delta moved the model 3.3 times per round, and DiLoCo's 7 times.
The lateness penalty also turned 32 tasks per member into 21 rounds. [The earlier claim](aggregation-rule.md) that a momentum of 0.9 needs a barrier was wrong.

## Options

Constants were chosen on seeds 1 to 3 of the transformer, least squares and the LSTM, with exact transfers. These runs used a temporary native copy of the trainers, whose deltas were within 0.8% of PyTorch's.
A *rebound* is the largest rise of the loss, as a fraction of its fall. The look-ahead follows the idea of "Momentum Look-Ahead for Asynchronous Distributed Low-Communication Training" (2025), but extrapolates the round's sum.

The chosen rule with one part removed (`simulate.py --constants`):

| | 4 × 128 | 32 × 32 | 64 × 4 | 64 × 4, versions half a task old | Rebound of least squares, 32 × 32, a task old |
|---|---|---|---|---|---|
| 0.4.0's rule | 1.882 | 1.965 | 2.333 | 2.420 | 0.07 |
| **Chosen** | 1.842 | 1.923 | 2.277 | 2.361 | 0.09 |
| Momentum 0.7, not 0.9 | 1.876 | 1.964 | 2.298 | 2.380 | 0.08 |
| No look-ahead after the first round | 1.843 | 1.937 | 2.318 | 2.404 | 0.06 |
| No 0.2 / *r* in the learning rate | 1.844 | 1.925 | 2.299 | 2.391 | 0.06 |
| Lateness exponent 4, not 6 | 1.842 | 1.925 | 2.286 | 2.370 | 0.07 |
| Penalty up to 20, not 48 | 1.842 | 1.921 | 2.275 | 2.356 | 0.19 |
| DiLoCo | 1.834 | 1.904 | 2.259 | | |

| Rejected | Result |
|---|---|
| Momentum 0.9 alone | 1.866, 1.930 and 2.313, but least squares with 4 members ends at 0.043 instead of 0.021. It needs the learning rate. |
| DiLoCo's two constants, with the round's momentum published at its start | 2.363 at 64 × 4: worse than before. |
| DiLoCo's first round, with a step of 1.33 and momentum | Gains 0.034 at 64 × 4. Least squares rebounds by 0.33, and by 1.18 with old versions. |
| The first round's look-ahead in every round | 2.269 at 64 × 4, but least squares diverges once versions are 0.2 tasks old. A round's first updates are its stalest, so the chosen look-ahead starts with the cube of the progress. |
| A look-ahead by half or all of the momentum | Half gains 0.006 at 32 × 32. All of it loses 0.039, and least squares rebounds by 0.45. |
| Momentum 0.94 | Loses 0.010 at 32 × 32. |
| An evolutionary search for the longest step that keeps least squares stable | It tripled the step, for 1.929 at 32 × 32: no better than momentum alone. |
| The strongest look-ahead at every size | With 32 members and old versions, least squares rebounds by 0.26. |
| Momentum 0.9 for tasks of unequal sizes (`mixed`, 16 members) | 2.118 to 2.142 instead of 2.111. Such runs keep the derived momentum. |
| Momentum 0.9 beside one long task | Its member's loss is 3.63 instead of 3.13. With up to ten members the rule now waits for that task. With more it does not, which is not measured. |
| A full look-ahead from 10% of the first round, not 30% | Gains 0.006 at 256 × 4, which would be within 0.02 of DiLoCo. We kept the first round as it was. |

## Decision

From cluster version 5 the leader [logs](logged-decisions.md) an `OuterStep` with each update. The learning rate scales the float deltas before they are summed, so the kernels and the
[round state](round-state.md) are unchanged. An update without one gets the momentum that 0.4.0 derives, so old histories compute as before.
[The results](../docs/performance/model-quality.md) are of other seeds, and distilgpt2 chose no constant.

## Misses and costs

- **distilgpt2 gains 0.03 to 0.04, but stays 0.09 to 0.14 behind DiLoCo.** Its tasks have two steps. We did not find the cause.
- **A momentum of 0.9 overshoots where the loss falls steeply and then levels off.** The BatchNorm regression with 32 members goes from 0.54 to 0.77 around the sixth round, where it was 0.49, and ends better than before.
  Its rebound is 0.02 with momentum 0.7, 0.05 with 0.8, 0.08 with 0.85 and 0.11 with 0.9; DiLoCo's is 0.07. With 0.7, long runs gain nothing, so we accepted it.
  Least squares with 8 unequal members rebounds by 0.18 instead of 0.08.
- The LSTM with tasks of 32 records oscillates in its first rounds under both rules. After four it is at 3.70 instead of 3.63.
- Where one member's text is all in one task, its own loss is up to 0.10 higher, and the others' 0.005 lower.
- Two members remain 0.04 behind DiLoCo, and so do four after four rounds.
