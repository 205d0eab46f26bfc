# K430: a callback restored weights through `.data`, and the discarded records were done

Found by a model testing the training connectors.

**Symptom.** A callback that restored the best weights with `parameter.data.copy_` left 256 records done and 64 in the model.

**Cause.** The connectors relied on version counters and a `load_state_dict` hook, and neither shows such a write.

**Fix.** `RollbackCheck` computes [a checksum](k300-rollback-in-own-loops.md) of every trainable parameter before and after each optimizer step, and after the
last callback. It refuses the attempt if a write outside a step and outside `edit_weights` returns to an earlier, different
state. The sums stay on the device until the end of the task, and the ranks decide together, so FSDP2 shards are included.

**Cost.** Two reads of the trainable parameters per step. Both are needed: without the one before the step, a rollback is hidden by the
step that follows it; without the one after it, the rollback of one step looks like a step that changed nothing.

| Seconds per checksum, five calls on two threads of a busy CPU | First version | Now |
|---|---|---|
| SmolLM2-135M in F32, whose AdamW step on 256 tokens took 4.9 s | 0.19 to 1.65 | 0.041 to 0.049 |
| The same in BF16 | 0.14 to 0.38 | 0.015 to 0.023 |
| 420 LoRA tensors | 0.003 to 0.004 | 0.010 to 0.011 |

The first version summed into int64, for which PyTorch copies each tensor on a CPU. Nothing was measured on a GPU.

**K527.** A model testing the client found two accepted restores: in Lightning's `optimizer_step`, and beside an unrelated `edit_weights`. The checksum is now
taken directly after the optimizer's own step, and at both ends of `edit_weights`.

**Remaining.** A restore through `.data` that is partial, rounded or scaled equals no earlier state, and counts as an edit.

**Tests.** `tests/integrations/test_rollback_check.py`.
