# K143: Each distinct row of a declined text took a task

**Superseded by [the step planner](step-planner.md).** After a task that declined everything, `TaskDataset` now runs `transform` while it reads, once per row, until one is accepted. Only a collator's `declined` still takes a task per row. The rest of this file, with its modules and tests, describes release 0.4.0.

A model reviewing the fix of K33 found it. A text that is always declined, in 50 rows with different ids, took 50 tasks.

**Cause.** The next row got the text's claim only when the task ended, because a trainer may still mark a declined record as trained.

**Fix.** If the previous task and the running one have declined all of their records and no other is queued, the claim passes to the next row within the task.
An update that has a replaced row after all is rejected, so no text is trained twice. Making every decline final was rejected, because it would reject such updates in ordinary tasks.

The Flower mod now also saves the rows that equal a declined one. A model testing it had needed 2 to 5 rounds for 200 of them.

**What remains.** A `TaskDataset` reads its task before a `transform` or collator declines anything, so with those each distinct row still takes a task. `split_row` declines while the task is read.
The dataset cannot grow afterwards, because samplers and learning rate schedules have its length. Calling `transform` while reading would run it twice and outside the workers. Neither was tried; only time is lost.

**Tests.** `test_rows_of_a_declined_text_share_a_task`, `test_update_with_two_rows_of_one_text_is_rejected` and `test_rows_identical_to_a_declined_one_are_not_offered_again`.

**Cost.** Each such row still takes a batch, and a scan of the shard's pending duplicates.
