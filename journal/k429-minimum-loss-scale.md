# K429: one record with a NaN loss drove the FP16 loss scale to underflow

Found by a model testing the training connectors.

**Symptom.** With one such record, 722 of 3,065 done records changed nothing, and the rest of its batch stayed untrained.

**Cause.** A skipped step's records return in the next task, so the record halved the scale in every task, until all FP16
gradients were 0. Its batch was always repeated whole.

**Fix.** `train_model`, `train_task` and `fit_task` clamp the scale at 1 on the device. At that scale,
`StepLoader.iter_scaled_passes` repeats the skipped records in separate steps. One that is skipped in 32 passes without other
progress is logged and declined, and the scale returns to its initial value. A single skip is not enough, because an overflow
may depend on dropout. If nothing was trained, the model may be at fault, so an error names the record instead.

**Cost.** At least 32 steps per such record. From the default scale, about 16 tasks pass at falling scales before it is declined.

**Remaining.** `iter_steps` does not get the member's `GradScaler`, so that loop's scale can still underflow. A record
without a target may have a NaN loss and a gradient of 0 in a batch of its own. That step is applied, so the record is done.

**Tests.** `test_record_without_a_finite_gradient_is_declined_alone`, and the expected failure
`test_own_loop_makes_no_record_done_whose_gradient_has_underflowed`.
