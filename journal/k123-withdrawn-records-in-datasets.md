# K123: `iter_steps` and `train_task` trained withdrawn records

A model testing the client found it: 504 records that were deleted during a task's first step were trained and accepted.

**Cause.** The source was checked when a batch was cut, and a `TaskDataset` cuts its whole task at once.

**Fix.** `check_untrained` checks the step's records against the source. It is collective, because only rank 0 has the source.
At first only `iter_steps` and `train_task` gathered the indexes, so a loop of the member's own still trained withdrawn records on the other ranks.

**Tests.** `test_record_that_has_left_the_source_is_refused_before_its_step` and `test_check_untrained_refuses_a_withdrawn_record_on_every_rank`.

**Cost.** One `stat` per record, two with `train_task`. Several ranks exchange two small messages per call, and must all call it equally often.

**After a review.** A model testing the fix found that no task's rows were ever freed: memory grew by 17 MiB per task of 6 MB. The account, a value of a `WeakKeyDictionary`, kept batches that refer to its key.
It now keeps one function per record, which refers only to the record's chunk (`test_rows_of_finished_tasks_are_freed`).
