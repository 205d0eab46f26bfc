# K20: Retrying `train_task` submitted a zero delta

A model testing the connectors found it: after an out-of-memory error and a retry, 48 of 192 records were done and not in the model.

**Cause.** `load_weights` reset the weights while the task kept its marks, and the second `TaskDataset` was empty. Restoring a checkpoint, or submitting another model than the optimizer's, lost records in the same way.

**Fix.** Loading the model that is being trained makes the task's records untrained, and the next dataset gets them again (`integrations/task_account.py`).
`client/step_log.py` hashes the optimizer's parameters around each step. A return to an earlier hash undoes the steps since then, and an update that lacks a credited step is refused.
Refusing every zero delta was rejected, because a hinge loss rightly gives one. So was hashing a sample of the weights: a loop that restores all but one embedding row would look like a rollback.

**Tests.** `test_retry_after_an_error_trains_the_whole_task`, and `tests/integrations/test_step_account.py`.

**Cost.** Two more reads of the trainable weights per step, each of which waits for the device. A task's rows stay in memory beside their windows.

**After a review.** A model testing the fix restored its best checkpoint after a plain loop: 54 of 132 records were done and untrained. `submit` now hashes the weights once more.
The initial weights with a nonzero delta are accepted, since a trainer may reset its model after computing the delta. Evaluating the baseline with `load_weights` and then restoring the trained weights had been refused; the marks now return with those weights.
Explicit marks are still trusted after a rollback (`tests/integrations/test_known_gaps.py`).
