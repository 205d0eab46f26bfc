# K643: Lightning's validation at a task's end mixes packed items

**Found by** a model testing [K590](k590-packed-items-with-cache.md)'s fix. With packed validation batches, the loss was 6.1628 instead of 6.1515. Training steps and validations within the task are exact.

**Cause.** `use_cache` was restored when the steps ended, which is before that validation.

**Fix.** `fit_task` disables the cache from the load of the weights until the last validation has ended, which also covers the sanity check.

**Test.** `test_cache_is_disabled_in_the_validation_at_the_end_of_a_packed_task`.

**Regression.** A model testing this fix found that a hook could enable the cache for the later packed steps (loss 6.379 instead of 6.313), and that `save_pretrained` in `on_train_end` wrote `use_cache: false`. The cache is now disabled again before each `training_step` and `validation_step`, which walks the modules once per batch, and restored before the last hooks. Test: `test_hooks_cannot_enable_the_cache_until_a_packed_task_ends`.

**Second regression.** A model testing that repair found that it overrode a cache which `on_validation_start` enables for decoding, and that `on_train_start` could save the temporary setting.
The cache is now disabled before each training step and before each validation's hooks, and restored after the sanity check. Test: `test_hooks_may_enable_the_cache_for_a_validation_and_restore_it_after_training`.
