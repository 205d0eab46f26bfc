# K643: Lightning's validation at a task's end mixes packed items

**Found by** a model testing [K590](k590-packed-items-with-cache.md)'s fix. With packed validation batches, the loss was 6.1628 instead of 6.1515. Training steps and validations within the task are exact.

**Cause.** `use_cache` is restored when the steps end, which is before that validation.

**Fix.** None has been tried. The cache could stay disabled for all of `trainer.fit`.

**Test.** The expected failure `test_cache_is_disabled_in_the_validation_at_the_end_of_a_packed_task`.
