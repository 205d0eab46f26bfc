# K592: a scheduler with the interval "epoch" never advanced in `fit_task`

**Found by** a model that compared the documents with the code.

**Cause.** Each task is one epoch with a new scheduler. The interval is Lightning's default, so a warmup or decay silently kept its first rate.

**Fix.** `fit_task` refuses to submit a task of several steps in which such a scheduler has not advanced. Advancing it per task was rejected, because members have different numbers of tasks; the run's schedule serves that purpose.

**Failed attempt.** A refusal before the first step also refused a module that steps its scheduler itself, as a model testing the connectors found.

**Cost.** The refusal comes after one task's training. [K641](k641-periodic-scheduler-is-refused.md) exempts a module that may step its scheduler periodically. A program of 0.5.0 with such a scheduler must remove it, or use the interval `"step"`.

**Test.** `test_scheduler_with_the_default_interval_is_refused_unless_the_module_steps_it` in `tests/integrations/test_lightning.py`.
