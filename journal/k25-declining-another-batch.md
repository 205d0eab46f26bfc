# K25: `batch.mark_declined` took another batch's indexes

A model testing the client passed positions from `enumerate(batch.texts)`. They equal the task indexes in a task's first batch only. Of 20,000 records,
about 140 were trained twice and 1,980 were done without being trained.

**Cause.** The indexes were checked against the task, not the batch. A boolean mask passed as the indexes 0 and 1.

**Fix.** `InputError` before any mark changes: for an index outside the batch, for a value that is no integer, and for declining a partly trained record.
`task.mark_declined` still takes any index that was yielded. A loop may collect the records that it skipped and decline them before `submit`, and that cannot be told from a mistake.

**Test.** `test_positions_and_masks_are_refused_as_task_indexes`. **Cost.** A type check per marked index.
