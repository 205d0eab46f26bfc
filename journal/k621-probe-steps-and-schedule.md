# K621: the tries of a faulty record used up an own loop's schedule

**Narrowed** by [the rule without probes](continuity.md#fp16). The rest of this entry describes release 0.6.0.

**Found by** a model testing the training fixes. It was a regression of [K429](k429-minimum-loss-scale.md)'s rule, and was never released.

**Symptom.** A loop over `iter_steps` with a decay over `len(dataset)` steps raised "a step at learning rate 0", with 63 of 191 healthy records trained.

**Cause.** Up to 32 tries at the initial weights precede the plan, and the loop advances its scheduler in each.

**Fix.** In an own loop, those tries replace the plan's last steps, whose records go to a later task. Fewer tries were rejected, because an overflow may depend on dropout.

**Remaining.** With a batch size above 1, the separate steps of a skipped batch still exceed such a schedule, as before that rule. So do the tries in a task of fewer than 32 steps, which a scheduler such as `OneCycleLR` refuses.
Limiting the separate steps too would keep a task of one step from isolating its record.

**Test.** `test_repetitions_of_a_faulty_record_leave_no_step_beyond_an_own_schedule` in `tests/integrations/test_train_model.py`, whose case with larger batches is an expected failure.
