# K586: a load after a skipped fused step made a correct loop fail

**Found by** a model testing the clients. It was a regression of K560's fix, and was never released.

**Symptom.** After a fused optimizer's first step had overflowed, a loop called `load_weights` and restored its weights. Its next step was refused.

**Cause.** If a load changes no weight, only a registered finalizer shows that a loop continues. K560's fix removed the finalizer in that load, because the iteration had had its step.

**Fix.** A load keeps the finalizer of a loop that has not exited. The next loop or the submission removes it, so finalizers still do not accumulate.

**Test.** `test_loop_may_load_and_restore_its_weights_after_a_skipped_fused_step` in `tests/integrations/test_iter_steps.py`.
