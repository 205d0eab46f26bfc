# K156: `iter_steps` kept the optimizers of finished tasks

A model testing the members' side found it with the guide's loop: each task's AdamW state stayed in memory until a full garbage collection.

**Cause.** The optimizer's hooks referred to the step tracker, which referred to the optimizer. Each step and its gradient monitor formed a second cycle.

**Fix.** The tracker has a weak reference, and a closed monitor drops its callback.

**Test.** `test_batches_and_optimizer_are_freed_without_garbage_collection`.

**Cost.** None.
