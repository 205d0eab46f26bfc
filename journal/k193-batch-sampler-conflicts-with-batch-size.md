# K193: `iter_steps` could not take a `batch_sampler`

A model reading the code suspected it. DataLoader raised `ValueError` before any step.

**Cause.** The required `batch_size` was passed on beside the sampler.

**Fix.** With a `batch_sampler`, `batch_size` applies only to the remaining windows of partly trained records.

**Test.** `test_batch_sampler_chooses_the_batches`.

**Cost.** None.
