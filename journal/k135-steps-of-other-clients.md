# K135: Another client's steps, or a late import, passed the guard for missing steps

A model testing the client found it: with two clients on two threads, batches that had no step were done.

**Cause.** Steps were counted per process, and only from the first batch after PyTorch's import.

**Fix.** A step counts only for the tasks whose records its thread or asyncio task has read, if there are any. An optimizer from before the hooks existed counts as one that has stepped.
At first a closed client's last task still took its thread's steps, which failed a later test in the same process; closing now removes it.

**Tests.** `test_step_for_another_client_does_not_count`, `test_task_of_a_closed_client_gets_no_steps` and `test_optimizer_is_noticed_although_pytorch_is_imported_late`.

**Cost.** One lookup of a context variable per read of a batch.

**After a review.** A model testing the fix stepped another model on a thread without a task, which hid skipped batches: 54 of 132 records were done and untrained.
If the thread that reads the records has stepped any parameters, only steps on those count (`skip_while_another_thread_steps`).

A reader that skipped every batch had no steps of its own, so the other model's still counted. Its delta is 0, although the credited steps have changed weights, and that is now refused (`test_delta_that_lacks_steps_is_refused`).
Ignoring all other threads was rejected, because a loop may run its steps in an executor. Such a loop must now mark its batches if it submits a zero delta of floats on purpose.
