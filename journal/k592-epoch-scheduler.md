# K592: a scheduler with the interval "epoch" never advanced in `fit_task`

**Found by** a model that compared the documents with the code.

**Cause.** Each task is one epoch with a new scheduler. The interval is Lightning's default, so a warmup or decay silently kept its first rate.

**Fix.** `fit_task` refuses such a scheduler before the first step. Advancing it per task was rejected, because members have different numbers of tasks; the run's schedule serves that purpose.

**Cost.** A program of 0.5.0 with such a scheduler must remove it, or use the interval `"step"`.

**Test.** `test_scheduler_with_the_default_interval_is_refused_before_the_first_step` in `tests/integrations/test_lightning.py`.
