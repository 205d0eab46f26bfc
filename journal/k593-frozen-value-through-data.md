# K593: a write to a single frozen value through `.data` is not noticed

**Found by** a model that compared the documents with the code. It is open.

**Cause.** After the first task, `FrozenWeights` reads a tensor in full only if its address, version counter, middle row or middle column has changed. Such a write changes none of them, so later updates are trained on another base model.

**Why it stays.** Only reading every frozen value in every task would find it, which the sample [replaced for its cost](device-overhead.md). No fix was tried.

**Test.** The expected failure `test_write_to_a_single_value_through_data_is_refused` in `tests/integrations/test_frozen_weights.py`.
