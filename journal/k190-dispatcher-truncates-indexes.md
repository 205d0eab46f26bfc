# K190: `dispatch_batches` trained packed records several times

**Superseded by [the Trainer on the planner](trainer-connector.md).** Indexes are no longer part of a batch, and Accelerate's loader is not used for training.

A model fixing K155 found it with a collator that flattens its items into one row.

**Cause.** Accelerate's dispatcher truncates every tensor of a batch to the row count of the first, also the one with the items' indexes. The other items were trained, not marked, and offered again.

**Fix.** `train_task` turns the dispatcher off. One rank has nothing to dispatch, and several ranks already used a loader of their own.

**Test.** `test_dispatched_batch_may_have_fewer_rows_than_items`.

**Cost.** None.
