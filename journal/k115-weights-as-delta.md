# K115: Weights submitted as a delta doubled the model

**Found by** a model that followed the guides with likely mistakes.

**Cause.** Nothing compared a delta with the weights, and a run's first update may be as large as the model.

**Fix.** In a `mean` run the client compares the first 4,096 values of each float tensor. A tensor is similar if the variance of delta minus weights is under a quarter of the weights' own.
The client refuses if similar tensors have at least 16, and more than half, of the weights that differ from their tensor's median.

A first version summed the variances over all tensors, so a few large values decided. It refused any delta in which BatchNorm's variances grew by 70%.

After one step from zero, the next honest delta resembles the weights too. So on a later version the delta must also contain the initial model: its distance from the weights must be
under half of that model's norm. I first checked instead whether the arrays were those from `load_model`, which refused a subtraction in place and missed a copy.

**What remains.** After version 0, a model that started near zero is not checked, and neither is a run of an earlier release. `sum` runs are never checked.

No check can close this gap. Let the model start at 0 and be W after one task. With a small learning rate the gradient barely changes, so a correct trainer's next delta is W + e, for a small e.
A trainer that moves by e and submits its weights sends W + e too. If the first subtracts in place, both even pass the same loaded array, so refusing one refuses the other.
A test of linear regression from zeros did hit that refusal. The manifest of an earlier release does not say whether its model started at 0.

**Decision.** `task.submit(weights=...)` subtracts the base itself, and the guides use it. A delta is [the caller's statement](task-attempts.md#what-is-the-callers-statement).

**Tests.** `tests/client/test_weights_as_delta.py`. A start at zero and a `sum` run are expected failures in `tests/client/test_known_client_bugs.py`.

**Cost.** A sample of each tensor is compared in every `submit`.
