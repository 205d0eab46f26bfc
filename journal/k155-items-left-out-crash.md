# K155: Documented ways to leave out an item raised TypeError or KeyError

**Superseded by [the step planner](step-planner.md).** `drop_last` and `max_steps` now leave out whole records, and a plan that only declines items is followed by the rest of their records. The rest of this file, with its modules and tests, describes release 0.4.0.

A model testing the members' side found it with a `transform` that returns `None`, and with an empty batch in an accumulated step of `train_task`. No record was trained.

**Cause.** `None` reached the default collator and the Trainer's dataset, and the Trainer counted the labels of a batch that had none.

**Fix.** `None` is removed before any collator is called. On one rank, `iter_steps` omits a batch without data. The Trainer counts only batches that have labels.

A model testing that fix found three more failures of `train_task`:

| Setting | Cause | Fix |
|---|---|---|
| Sampling by length | The sampler read the input of an absent item. | The item has a placeholder of length 1 until it is collated. |
| `dispatch_batches` | The rejected indexes were truncated. | See journal/k190-dispatcher-truncates-indexes.md. |
| Several ranks | DDP needs a backward pass on each rank. | An empty batch takes the inputs of another one of its step, from any rank. Its gradient is set to 0 and its labels are not counted. If all are empty, all ranks skip them. |

**What remains**. An absent window does not start its record. If `drop_last`, `max_steps` or the remainder of several ranks always omits the last record's other windows, `iter_tasks` raises after 100 empty tasks.

**Tests.** `test_transform_may_return_none`, `test_transform_may_leave_out_the_batches_of_a_rank` and `test_transform_may_leave_out_whole_batches_of_an_accumulated_step`.

**Cost.** A collator no longer gets `None`, so one that replaced it by a filler returns a smaller batch. With several ranks, each step has one more small exchange, and BatchNorm counts a repeated batch twice (an expected failure in `tests/integrations/test_distributed.py`).
