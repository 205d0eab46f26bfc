# K670: `fit_task` refuses packing for a module that builds its own mask

**Found by** a model testing [K590](k590-packed-items-with-cache.md)'s fix, which caused it. It is open. Such a program worked in 0.5.0; a `collate_fn` of the member's own avoids the check.

**Cause.** The packing check calls the Transformers model without the module's `training_step`, so it lacks the mask.

**Why it stays.** Calling `training_step` for the probe would run the member's logging and other side effects. Accepting any call that has a mask would accept recurrent layers, which ignore it. Neither was built.

**Test.** The expected failure `test_module_that_builds_its_own_mask_may_pack` in `tests/integrations/test_packing_check.py`.
