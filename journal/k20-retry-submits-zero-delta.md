# K20: Retrying `train_task` submitted a zero delta

**Closed** by [attempts](task-attempts.md): a checkpoint, a copy, an unexplained reload and an unchanged model are refused by rule, and the submitted arrays are the caller's statement. The rest of this entry describes release 0.4.0, whose detectors and their tests are deleted.

A model testing the connectors found it: after an out-of-memory error and a retry, 48 of 192 records were done and not in the model.

**Cause.** `load_weights` reset the weights while the task kept its marks, and the second `TaskDataset` was empty. Restoring a checkpoint, or submitting another model than the optimizer's, lost records in the same way.

**Fix.** Loading the model that is being trained makes the task's records untrained, and the next dataset gets them again (`integrations/model/task_account.py`).
If the trained weights are back at the next mark or at `submit`, as after evaluating the baseline, the marks return and training continues.

`client/step_log.py` hashes the optimizer's parameters around each step. A return to an earlier hash undoes the steps since then, and an update that lacks a credited step is refused.
`client/change_sample.py` recognizes the state from which the delta was computed, so that this also holds for a checkpoint that was never loaded.
If that state is the result of a step, an explicitly marked record needs one of the steps between its batch and its mark. A second mark overrides the refusal.

`client/checkpoint_detector.py` remembers a client's last 16,384 states, with the state that each was assigned to. A known state is a checkpoint unless it equals this task's initial weights,
or the trainer has computed it again from the same state, as by editing the same version twice. An update that descends from a checkpoint is refused, whatever the marks say.
That covers copied tensors, `assign=True`, an older version and an abandoned task, at any time in the task. Only the largest optimizer is judged, because a clamped scalar repeats its states.
A checkpoint of another client has unknown values, so before the first step any `load_state_dict` that changes the weights counts as one (journal/k157-edit-through-load-state-dict.md).
Models testing the members' side had found these variants: 72 of 256 records were lost, and 16 trained twice.

**Attempts that failed.**

- Refusing every zero delta: a hinge loss rightly gives one.
- Hashing a sample to detect rollbacks: a loop that restores all but one embedding row looks like one.
- Hashing only at steps: a model testing it restored its best checkpoint after the loop, and 54 of 132 records were done and untrained. Hashing again at `submit` still missed a delta from a copy.
- A hook on `load_state_dict` alone missed copies, `assign=True` and retries. Taking a checkpoint for the initial weights let `mark_untrained` excuse it.
- Refusing every rollback after explicit marks would refuse a loop that resets its model after each batch and sums the changes (`sum_deltas_of_batches`).

**What remains.** A delta that is scaled, clipped or rounded matches no state, and is trusted. One program submits half of an early checkpoint's change.
Another submits half of the last step's change after a sparsification that keeps the same values. They make the same calls with the same delta, and the second is correct, so no rule is right for both.
`tests/integrations/test_known_gaps.py` has the first.
A checkpoint of another client, a part of one, or one older than 16,384 states is trusted if it is copied into the tensors or restored after the first step: it is an unknown state, as pruned, clipped or averaged weights are.
Saving the digests in the state directory would cover a restart on the same machine; that was not tried.
Without `load_weights`, a start from an earlier task's weights is trusted: a trainer may rightly keep its own weights and submit a function of their change. That file has both too.
A retry that repeats a complete first attempt exactly, with a new parameter outside the model in its optimizer, is refused: the first optimizer's history takes the equal weights for its discarded steps. Preferring a state's newest steps did not help. That file has it too.

**Tests.** `test_retry_after_an_error_trains_the_whole_task`, `tests/integrations/test_step_account.py` and `tests/integrations/test_plain_loops.py`.

**Cost.** Two more reads of the trainable weights per step, each of which waits for the device, now also with `auto_mark=False`. Each new state copies up to 65,536 values to the CPU.
A new optimizer and `load_weights` each read the weights once more. The latter also keeps a digest per tensor, and leaves a hook on one module. A task's rows stay in memory beside their windows.

A further tester found four faults around optimizers that also hold a parameter outside the model. An earlier step's delta was accepted, because the sample of the change included that parameter. An exact retry,
a reset before `submit` and a trained copy were refused. The sample and the comparisons now use the model's parameters.
The tester of that change found wrong copies, deltas and rollbacks that it let through. Those are refused now; the tests are at the end of `test_step_account.py`.

That tester's fuzzer combines training, retries, rollbacks, edits and copies of the model. Of 2,735 programs, 483 ended in a wrong update that passed the client's checks.

## Several optimizers and copies of the model

**Cause.** Each optimizer had its own history, and a step counted as present if any history had it. So a step on one copy excused another copy's update, and a second optimizer's steps excused a delta from before them.

**Fix.** `client/weight_lineage.py` records each step's input and result per tensor, and traces an update back by value. A record is missing if all of its steps have changed the model or a copy, and none is in the trace.
The trace ends at an unknown value, and at a step that is not some record's only one. Either may apply all earlier steps, as an average or an outer optimizer does. `submit_weights` now also checks explicit marks in this way.

**Measured.** A new generator with an exact oracle ran 5,761 programs on both versions. Wrong updates that are accepted fell from 1,118 to 740, and correct ones that are refused from 182 to 32. No verdict became wrong.
Of the 740, 594 submit a zero delta, 76 a scaled one, and 66 have an edit or a merge. The other 4 are among the variants below and K241.
A second corpus has 1,916 combinations of techniques on a dense model, such as EMA, Lookahead, outer optimizers, unfreezing, master weights, retries, and clipped or noisy deltas. Nine are newly accepted, and 178 are refused as before.
Two are newly refused: they train only the head on 20 records, and then discard the head's change.

**What remains.** Each has an expected failure in `tests/integrations/test_weight_lineage.py`.

- An edit follows a rollback, a discarded attempt or training on a copy. A loop that restores the initial weights and adds its clipped delta makes the same calls, and is correct.
- `task.submit` gets a zero delta after steps. Rounding can give one too.
- A copy of a discarded attempt's weights is submitted after a retry on another copy.
- The last optimizer has a part of the model, an earlier optimizer's steps were rolled back, and the model is reset before `task.submit`.

**Cost.** On one CPU core, a step took 0.50 to 0.55 ms instead of 0.36 to 0.47 ms with 8 tensors, and 9.7 to 14.3 ms instead of 8.0 to 8.9 ms with 400. After 500 steps of 400 tensors, the checks at `submit` took 0.45 s instead of 0.02 s.
Each step copies another sample of the weights to the CPU. Steps beyond 262,144 tensor results in a task are not traced.
