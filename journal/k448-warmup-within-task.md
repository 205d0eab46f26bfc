# K448: with `max_steps`, the warmup outlasted every task

Found by a model testing the training connectors.

**Symptom.** With `max_steps=5000`, a warmup of 10% and tasks of 16 steps, no step exceeded 3.2% of the rate.

**Cause.** The warmup was limited by `max_steps` instead of the task's steps.

**Fix.** It is limited by the planned steps. The decay still follows `max_steps`.

**Test.** `test_warmup_ends_within_a_task_that_is_shorter_than_max_steps`.
