# K620: submitting a scaled delta took gigabytes

**Found by** a model testing the training fixes. It was a regression of the search for a scaled checkpoint ([K300](k300-rollback-in-own-loops.md)), and was never released.

**Symptom.** With 128 equally shaped tensors and 4,096 steps, `submit(delta / 2)` raised the peak memory by 2,543 MiB.

**Cause.** `_find_scaled_state` kept the errors of every candidate tensor, observation and sampled value at once.

**Fix.** It reduces each candidate's errors before it computes the next. The time still grows with the product of candidates and steps.

**Test.** `test_memory_for_a_scaled_delta_does_not_grow_with_the_number_of_equally_shaped_tensors` in `tests/integrations/test_parameter_sample.py`.
