# K122: `task.mark_trained` made declined records done

A model testing the client found it in the guide's accumulation loop: 200 of 1,000 records were done and in no update.

**Cause.** `task.mark_trained(batch.task_indexes)` overwrote a decline, while `batch.mark_trained()` kept it.

**Fix.** Marking all of a batch's indexes keeps its declines. Marking only declined records revokes them, and any other mix raises `InputError`.
Making a decline final failed a test of recovery: a record that was declined and then trained would be trained twice.

**Test.** `test_mark_of_a_whole_batch_keeps_its_declined_records`.

**Cost.** None.

**After a review.** A model testing the fix declined batches of one record, trained them later and marked them. The mark was ignored, so 19 of 132 records were in the model and not done.
Marking only declined records that are whole batches fits both rules, so it now raises `InputError` (`test_mark_of_only_declined_batches_is_refused`).

**No rule can replace that error.** With batches of one record, two programs call `task.mark_declined([0])`, run a step, and call `task.mark_trained([0])` and `task.mark_trained([1])`.
One is the accumulation loop, which marks each batch of a step that has only record 1. The other has changed its mind, and its step has both. The calls are the same:
revoking the decline loses the first program's record, and keeping it lets the second's be trained twice.
So the second program now revokes its decline with `task.mark_untrained`, which the error names (`test_decline_of_a_whole_batch_can_be_revoked`).
