# K429: one record with a NaN loss drove the FP16 loss scale to underflow

The probe passes below were [replaced by a shorter rule](continuity.md#fp16) after release 0.6.0.

Found by a model testing the training connectors.

**Symptom.** With one such record, 722 of 3,065 done records changed nothing, and the rest of its batch stayed untrained.

**Cause.** A skipped step's records return in the next task, so the record halved the scale in every task, until all FP16
gradients were 0. Its batch was always repeated whole.

**Fix.** `train_model`, `train_task` and `fit_task` clamp the scale at 1 on the device. At that scale,
`StepLoader.iter_scaled_passes` repeats the skipped records in separate steps. One that is skipped in 32 passes without other
progress is logged and declined, and the scale returns to its initial value. A single skip is not enough, because an overflow
may depend on dropout. If nothing was trained, the model may be at fault, so an error names the record instead.

**Cost.** At least 32 steps per such record. From the default scale, about 16 tasks pass at falling scales before it is declined.

**Own loops.** `iter_steps` does the same. An optimizer has no reference to its `GradScaler`, so the step's hook finds it on the call stack, and it is
remembered per model. If its scale has fallen below 1 before any step was applied, that step is refused.

**Records without a target.** Their gradient is NaN beside other records, but 0 in a batch of their own, so the first fix applied that step and made them done.
In the separate steps, the connectors now read the loss, and make the gradients NaN if it is not finite.

**K526, a regression.** A model testing the client found that a task which diverged in FP16 declined all its remaining records: earlier steps were taken as
proof of a sound model. A skipped step changes no weight, so the proof is now an applied step after the record's failure. If over three records, and most skipped ones,
lack it, the task raises and declines none. A single record is declined without that proof, because one may be the last of its task.

A model testing the connectors found that this still declined 40 of 80 records: those that overflowed while the scale fell from 2**16 had "failed before an applied step".
Now only a failure at the minimum scale counts. The scale at the start of the pass tells how many skipped steps came before that, so no step reads the device.
The other records stay untrained, and the scale stays at the minimum, so that the next task can test them.

That was still wrong: at weights that have half diverged, some healthy records overflow at the minimum scale while later steps are applied. They were declined, even if the update was then refused.

**The rule now.** A record is declined only if it fails at a task's initial weights, which the run really has. `overflow_history.py` keeps the skipped records per client.
One that failed in separate steps, in a task that applied others, is the first step of a later task, at the minimum scale. Skipped steps keep the initial weights, so it is tried 32 times there.
The first applied step ends these tests, and the remaining records get one separate step each. The order of failures now decides only whether a task has diverged.
Making a decline depend on the update's acceptance was rejected, because the servers may accept a half diverged update, and average it with others.

The same history fixes stopped tasks: the next task starts with the separate steps that the stop has prevented. After `break` no rank may start an exchange, so a failure at the initial weights
is saved, and the next task declines the record.

**Own loops, again.** In a separate step, `iter_steps` observes the loss in `scaler.scale`, so a record without a target is declined there too. Treating a gradient of 0 as a failure was rejected, because a hinge loss has one.
Two suspicions of a model that read the code were confirmed:

- With a new `GradScaler` per task, a batch that was always skipped never revealed its scaler. The optimizer now gets a false `_step_supports_amp_scaling` whose test finds the calling scaler.
  A skipped plan is repeated in the task if its scaler is new and the previous task trained nothing. Repeating it always could exceed a member's fixed schedule.
- A loop that caught the divergence error could submit the diverged weights. The error now abandons the attempt.

The first version counted the losses of those 32 steps. A record with a loss of 0 then made a healthy task look diverged, so they are left out.

**Cost of the rule.** A faulty record takes one more task and 32 more steps, and each loop starts with one more exchange between the ranks.

**Remaining.** The history ends with the client. If a faulty record is first tried alone in a task that trains nothing else, the model may be at fault, so the client ends with an error.
An own loop with a new `GradScaler` per task has an unknown scaler in its first step, so there a record without a target is done, as it is in F32.
Observing that loss would need a patch of the `GradScaler` class, for all threads. A loop that always breaks directly after a skipped step never records it, so the record blocks its batch: a generator may be closed
long after its step, and by one rank alone. Both were reproduced, and have expected failures in `test_train_model.py`; no fix was tried.

**Tests.** In `tests/integrations/test_train_model.py`, from `test_record_without_a_finite_gradient_is_declined_alone` on, and those with `declined` in their names in `test_huggingface.py`, `test_lightning.py` and `test_distributed.py`.
