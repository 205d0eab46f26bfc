# K449: a boolean tensor crashed every PyTorch submission

Found by a model testing the training connectors.

**Symptom.** `submit_weights` raised RuntimeError after the task's training.

**Cause.** PyTorch does not subtract booleans.

**Fix.** Their delta is `trained > base`, as in `Task.submit`.

**Test.** `test_difference_of_booleans_has_the_values_that_became_true`.
