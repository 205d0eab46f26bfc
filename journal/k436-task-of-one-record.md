# K436: a recipe's task of one record could double the held-out loss

**Found by** a model testing the weights.

**Cause.** Each task has a new AdamW, whose first step moves every weight by the whole learning rate, whatever the gradient.

**Fix.** A task of fewer sequences than four steps, and than the recipe's `records_per_update`, gets that fraction of the rate. A larger task may be stopped after its first step, so new runs also default to three warmup steps. Existing runs keep their pinned value.

**Attempt that failed.** Scaling only a step that is not full leaves most of the harm. These are the held-out losses of SmolLM2-135M with the README's adapter after one more task, from 0.189, for three tasks each:

| Records | Whole rate | Its part of a step of 8 | Its part of 32 (chosen) |
|---|---|---|---|
| 1 | 0.30-0.36 | 0.19-0.20 | 0.19 |
| 4 | 0.28-0.30 | 0.21-0.22 | 0.19 |
| 8 | 0.27-0.32 | The same | 0.19-0.20 |
| 16 | 0.21-0.28 | The same | 0.20-0.23 |

Two tasks of 32 records gave 0.22 and 0.23. A member's own optimizer is not changed.

**Test.** `test_a_task_of_one_step_moves_weights_by_less_than_the_learning_rate` in `tests/integrations/test_recipes.py`.
