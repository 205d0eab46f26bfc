# K643: Lightning's validation at a task's end mixes packed items

**Found by** a model testing [K590](k590-packed-items-with-cache.md)'s fix. With packed validation batches, the loss was 6.1628 instead of 6.1515. Training steps and validations within the task are exact.

**Cause.** `use_cache` was restored when the steps ended, which is before that validation.

**Fix.** `fit_task` disables the cache from the load of the weights until `trainer.fit` returns, which also covers the sanity check.

**Cost.** A hook such as `on_train_end` that decodes must pass `use_cache=True`.

**Test.** `test_cache_is_disabled_in_the_validation_at_the_end_of_a_packed_task`.
