# K670: `fit_task` refused packing for a module that builds its own mask

**Found by** a model testing [K590](k590-packed-items-with-cache.md)'s fix, which caused it. Such a program worked in 0.5.0.

**Cause.** The packing check calls the Transformers model without the module's `training_step`, so it lacked the mask.

**Fix.** Two questions are now separate. A model that fails the probe gets it again with a block-diagonal mask, which shows whether it obeys one. If so, a hook reads the mask that `training_step` passes
for the first batch in which two items share a row, and that mask must forbid every pair of their tokens. A module that passes no such mask is refused before that batch's step.

**The first fix was wrong for boolean masks.** It probed only with a floating-point mask, and then accepted a boolean or integer one too. Eager attention adds those to its scores, so they separate nothing:
in a small DistilBERT, the previous item moved a logit by 2.1. A boolean mask now has a probe of its own, and an integer one is refused. That fix also missed a mask that was positional, or passed to the base model.

**Rejected.** Calling `training_step` for the probe would run the member's logging and other side effects. Accepting any call that has a mask would accept recurrent layers, which ignore it, and padding masks.
Probing with the real batch would miss a recurrent layer whose state fades over a long item.

**Limit.** The other connectors never accepted such a model, and still need a `collate_fn` of the member's own.

**Tests.** `test_module_that_builds_its_own_mask_may_pack` and the four after it in `tests/integrations/test_packing_check.py`.
