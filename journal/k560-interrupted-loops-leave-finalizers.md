# K560: interrupted loops left their finalizers behind

**Found by** `test_keyboard_interrupt_leaves_an_exact_or_refused_update_and_a_usable_model`, which reached its timeout of 300 s at fc8a499d, as it had once before release 0.5.0.

**Cause.** An exception just before a loop recorded its exit left its finalizer registered for the rest of the task. Each later loop ran all of them first. The test moves its interrupt by five lines per round,
so it could hit the same line again and again. With a start at line 1 instead of 0, it had 390 finalizers after 1,779 rounds; the other four offsets end after about 615.

**Failed attempt.** b56ce79d removed a finalizer once the exit had been recorded, which left the lines before that.

**Fix.** Each iteration registers the finalizer, and it removes itself whenever it runs, except in a load that the loop may outlast ([K586](k586-load-after-skipped-step.md)). All five offsets now end within 620 rounds.

**Test.** `test_finished_loops_leave_no_finalizer_although_their_generators_stay_open` in `tests/integrations/test_iter_steps.py`.
