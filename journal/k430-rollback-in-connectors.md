# K430: a callback restored weights through `.data`, and the discarded records were done

Found by a model testing the training connectors.

**Symptom.** A callback that restored the best weights with `parameter.data.copy_` left 256 records done and 64 in the model.

**Cause.** The connectors relied on version counters and a `load_state_dict` hook, and neither shows such a write.

**Fix.** `RollbackCheck` sums the bit patterns of every trainable parameter before and after each optimizer step, and after the
last callback. It refuses the attempt if a write outside a step and outside `edit_weights` returns to an earlier, different
state. The sums stay on the device until the end of the task, and the ranks decide together, so FSDP2 shards are included.

**Cost.** Two reads of the trainable parameters per step. It was not timed.

**Remaining.** A restore through `.data` that is partial, rounded or scaled equals no earlier state, and counts as an edit.

**Tests.** `tests/integrations/test_rollback_check.py`.
