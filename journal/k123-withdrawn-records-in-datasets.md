# K123: `iter_steps` and `train_task` trained withdrawn records

A model testing the client found it: 504 records that were deleted during a task's first step were trained and accepted.

**Cause.** The source was checked when a batch was cut, and a `TaskDataset` cuts its whole task at once.

**Fix.** `check_untrained` checks the step's records against the source. `iter_steps` and `train_task` send the other ranks' indexes to rank 0 for that.

**Test.** `test_record_that_has_left_the_source_is_refused_before_its_step`.

**Cost.** One `stat` per record, two with `train_task`. Several ranks exchange three more small messages per iteration, or per batch with `train_task`.

**After a review.** A model testing the fix found that no task's rows were ever freed: memory grew by 17 MiB per task of 6 MB. The account, a value of a `WeakKeyDictionary`, kept batches that refer to its key.
It now keeps one function per record, which refers only to the record's chunk (`test_rows_of_finished_tasks_are_freed`).
