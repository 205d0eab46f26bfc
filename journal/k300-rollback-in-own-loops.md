# K300: a member's own loop discarded steps, and their records were done

**Superseded** by [continuity](continuity.md). The rest of this entry describes release 0.6.0.

Found by a model testing the connectors with the loops of release 0.4.0.

**Symptom.** Of 140 tasks with a rollback or a submitted checkpoint, 26 were accepted. 0.4.0's own tests showed more: a checkpoint after
explicit marks, a phase of `iter_steps` on a copy of the model, and a checkpoint of an earlier task that was written through `.data`.

**Cause.** The client compared 4,096 sampled values, which a sparse or BF16 step rarely changes. To avoid equality by chance, it ignored
rollbacks in any loop with another edit. It knew only the states of the current attempt.

**Fix.** `client/training/checksums.py` identifies a state by a checksum of each whole parameter, in own loops and in the connectors.
Each block of a tensor has its own multiplier, because changes of one unit in the last place cancel in a plain sum.

| Program | Rule |
|---|---|
| It restores or submits a checkpoint | The checksums equal an earlier state's. A delta is added to its base. That sum may be rounded, so the delta is also compared with a sample of 65,536 values. |
| It submits a multiple of a checkpoint's change | Up to 512 values of each state's change are kept. One state fits within F32 rounding, and the final one misses 32 values by 1,000 times that. |
| It submits a checkpoint's delta after sparse steps, and adding it to its base is inexact | Where the delta equals the parameter's own, the parameter's value replaces the sum. That needs no second copy on the device. |
| It also edits the weights | An edit may merge undone steps, unless the loop has more edits than rollbacks, as when it clamps after each step. |
| It marks records explicitly | They are refused if the delta is known to lack all steps since the previous mark, and no additional step, such as an outer optimizer's, follows. |
| It writes a checkpoint of another attempt | The process keeps the hashes of 16,384 loaded or stepped states. |
| `iter_steps` trains a copy and the loaded model | It is refused if only the latter's own steps have changed it. |

On five models (F32, a rate of 1e-8, BF16, FP16, sparse embedding) with four seeds, all 60 tasks with a rollback or a checkpoint were found, and none of 180 correct ones.

**A failed attempt.** Weak references to the loaded parameters made `Module.to` fail for FSDP2, because `swap_tensors` refuses them. They are now kept by model and id.

A model testing the fix clamped a scalar that had its own optimizer. It equalled a value that an earlier task had loaded, and the task was refused. A checkpoint of another attempt now needs 32 values, as a rollback does.

**Cost.** Two checksums per step and one per load; see [K430](k430-rollback-in-connectors.md). A loop whose rounding or mask
through `.data` reverts a whole step is now refused, like any other rollback.

**Remaining.** In each row, a correct program makes the same calls with the same values.

| Wrong | Correct |
|---|---|
| A checkpoint is rounded or edited | A moving average with a high decay is nearly its first state, so any tolerance above rounding would refuse it. An edit of the final weights can have any result. |
| Only some parameters are restored | A loop freezes those by resetting them, and the steps stay in the others. |
| Marked batches step only a copy, which is discarded | They step a local critic that started as a copy. 0.4.0 refused both ([K240](k240-refused-copy.md)). |

Two cases are decidable only with a copy of all parameters, per task or per step, which could make a correct program run out of memory. In both, the discarded steps change almost none of the sampled values.
Either the delta is also scaled, or adding it to its base is inexact in a value that those steps changed.

**Tests.** `test_parameter_sample.py`, `test_plain_loops.py`, `test_attempts.py` and `test_rollback_check.py` in `tests/integrations`.

**Rows that the loop or collator removes.** A record is also done untrained if a loop removes its row and bypasses the loaded model object, or if a collator puts a placeholder in an untokenized item's row.
Bodega sees one gradient per batch, as in a correct program. Both were reproduced: the tests that end in `is_not_done` in `test_iter_steps.py` and `test_train_model.py` are expected failures.

**A moving average that equals a checkpoint.** A model testing the search for scaled checkpoints found that it refuses an average of two steps with a decay of 0.9999, at a rate of 1e-4.
The second step adds about 1e-8 to each weight, which is within their F32 rounding, so the refusal stays.
