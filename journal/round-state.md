# Writing a round's state once

**Problem.** With 16 members, a version holds as few as two updates of 0.27 bytes per parameter, and wrote 12 bytes: the weights, the round's sum D and the momentum M.
[Checkpoints](model-checkpoints.md) had shown that a published version must be stored, before their second design. So only what is constant or can be derived may be left out.

| Option | Bytes per parameter and round of v versions, computed | With v = 8 |
|---|---|---|
| Everything in each version | 12v | 96 |
| M once per round | 8v + 4 | 68 |
| **M and an origin once per round; D is derived** | 4v + 8 | 40 |

While beta is constant, the weights are `origin + a * D + b * M`, so a version stores the two scalars. The *round state* is listed by every version that uses it, like an anchor,
and so collection, repair, audit and backup needed no new code. Unlike an anchor, it cannot be recomputed. The newest version still occupies 15.5 bytes per parameter.

## Precision

The derived D includes the F32 rounding errors of the weights, which then enter the momentum. After six rounds, weights of deviation 0.02 agree with the stored variant within 2e-7 plus a relative 1e-6; frozen weights stay exact.
The held-out loss was not measured again. Only runs with difference downloads use it, whose tasks already start from errors that are orders of magnitude larger, and whose cluster has no server of 0.4.0.
An aggregator derives D even from its cache, so the result still depends on the request alone.

Each version compares the derived sum with the real one, and writes a new origin, or D itself, if they differ. We first meant that comparison to cover every exception.
Its tolerance follows a tensor's largest weight, so one weight of 10,000 would have hidden a change of beta. Beta, buffers and weights near saturation are now tested explicitly.

## Result

`bench --scenario model --sessions 16 --parameters 20000000 --duration 12`, on six cores and a disk that other loads shared. The second column also has [batched folding](aggregator-and-member-cost.md).

| | Before | After |
|---|---|---|
| With `--task-seconds 2.5`, one run: server CPU-ms per million parameters | 21.4 | 21.4 |
| There: updates per version; idle seconds per task | 5.4; 0.38 | 2.6; 0.18 |
| Saturated, two runs each: server CPU-ms per million parameters | 11.4, 15.0 | 12.7, 11.0 |
| There: updates per version | 12.6, 9.7 | 10.7, 9.4 |

We expected the cost per parameter to halve. Instead the aggregator, which had been behind its [schedule](version-cadence.md), published twice as often for the same cost.
A saturated aggregator ends a round in nearly every second version, and then saves little. On schedule, a version's 4.4 bytes per two updates are eight times the uploads,
so the goal of 8 CPU-ms needs fewer versions, which costs quality, or versions that are not stored.
