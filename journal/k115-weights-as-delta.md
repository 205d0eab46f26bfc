# K115: Weights submitted as a delta doubled the model

**Found by** a model that followed the guides with likely mistakes.

**Cause.** Nothing compared a delta with the weights, and a run's first update may be as large as the model.

**Fix.** In a `mean` run the client compares the first 4,096 values of each float tensor. A tensor is similar if the variance of delta minus weights is under a quarter of the weights' own.
The client refuses if similar tensors have at least 16, and more than half, of the weights that differ from their tensor's median.

A first version summed the variances over all tensors, so a few large values decided. It refused any delta in which BatchNorm's variances grew by 70%.

After one step from zero, the next honest delta resembles the weights too. So the check applies only to a task on version 0, or to arrays that `load_model` returned.
Copies of the weights on a later version are left to the outlier limits. `sum` runs are not checked.

**Tests.** `tests/client/test_weights_as_delta.py`.

**Cost.** A trainer that subtracts in place, on a model that started near zero, may be refused and must pass new arrays.
