# K641: a module that steps its scheduler periodically cannot train a short task

**Closed** by [a declaration](continuity.md). The rest of this entry describes release 0.6.0.

**Found by** a model testing [K592](k592-epoch-scheduler.md)'s fix, which caused it. A module that steps every third batch had its last task, of two steps, trained and then refused, also after a restart.

**Cause.** `fit_task` refused a task of several steps in which a scheduler with the interval `"epoch"` had not advanced.

**Fix.** A short task of such a module makes the same calls as one whose scheduler never advances, so the check reads the code. It refuses only if no method of the module or of a callback,
other than Lightning's and PyTorch's, refers to `step` or `lr_scheduler_step`. Otherwise it logs a warning. Remembering an earlier task's advance was rejected, because the short task is the first after a restart.

**Remaining.** A periodic call from a function outside those classes is still refused in a short task. A module that calls another object's `step` gets only the warning for K592.

**Test.** `test_module_that_steps_its_scheduler_periodically_trains_a_short_task` in `tests/integrations/test_lightning.py`.

**Regression.** A model testing this fix found that the common helper `self.step(batch)` turned the refusal into a warning. In a class with its own `step`, a method now counts only if it also has a name that contains `sch`. Test: `test_a_method_named_step_does_not_count_as_a_scheduler_step`.

**Still open.** A model testing that repair found that a module with a `step` helper is refused if its scheduler's name lacks `sch`. The strict xfail is `test_module_with_a_step_helper_may_give_its_scheduler_any_name`.
