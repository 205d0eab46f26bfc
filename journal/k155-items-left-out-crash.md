# K155: Documented ways to leave out an item raised TypeError or KeyError

A model testing the members' side found it with a `transform` that returns `None`, and with an empty batch in an accumulated step of `train_task`. No record was trained.

**Cause.** `None` reached the default collator and the Trainer's dataset, and the Trainer counted the labels of a batch that had none.

**Fix.** `None` is removed before any collator is called. On one rank, `iter_steps` omits a batch without data. The Trainer counts only batches that have labels.

**Tests.** `test_transform_may_return_none` and `test_transform_may_leave_out_whole_batches_of_an_accumulated_step`.

**Cost.** A collator no longer gets `None`, so one that replaced it by a filler returns a smaller batch.
