# K641: a module that steps its scheduler periodically cannot train a short task

**Found by** a model testing [K592](k592-epoch-scheduler.md)'s fix, which caused it. A module that steps every third batch had its last task, of two steps, trained and then refused, also after a restart.

**Cause.** `fit_task` refuses a task of several steps in which a scheduler with the interval `"epoch"` has not advanced.

**Fix.** None has been tried. The check could end once the module's scheduler has advanced in any task. K592's fix stays, because it affects Lightning's default and was silent.

**Test.** The expected failure `test_module_that_steps_its_scheduler_periodically_trains_a_short_task`.
