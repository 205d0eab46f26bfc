# K177: BatchNorm's statistics kept the batches of a skipped step

**Superseded by [the step planner](step-planner.md).** The statistics are now also restored after a partial step, `break` or an exception, at the latest at the submission; a loop that recalibrates them must first close its generator. In a loop over `iter_batches`, `mark_untrained` is the member's statement that the buffers lack the batch. The rest of this file, with its modules and tests, describes release 0.4.0.

A model comparing the guide with the promises found it. A skipped step's records were trained again later, so the statistics had them twice, and an overflow in a forward pass stayed in them.

**Cause.** The forward pass updates the statistics, before anyone knows whether a step follows.

**Fix.** `iter_steps` and `train_task` copy BatchNorm's buffers before each step's batches, and restore them if the step trains nothing (`integrations/steps/running_statistics.py`).
A TorchScript layer keeps only the name of its class, so it is recognized if that contains `BatchNorm`.

**Attempt that failed.** Restoring them when the loop's generator is closed. After `break`, a variable may hold it until the trainer has recalibrated the statistics, which was then undone. Restoring at the submission would do the same.

**What remains**.

- A step that applies only some of its batches keeps the statistics of all. Restoring them would stop all updates in a loop that skips a batch in every step.
- An iteration of `iter_steps` that ends by `break` or an exception keeps its batches, for that reason.
- A loop over `iter_batches` may mark a batch as untrained after later forward passes, and need not show its model to the client.

Other buffers are left alone: a loop may decide by a counter or a mean loss whether to skip, and would then skip for ever.

**Tests.** `test_statistics_have_only_the_batches_of_applied_steps`, for both connectors, and `test_statistics_of_a_scripted_layer_have_only_the_batches_of_applied_steps`.

**Cost.** Three small copies per BatchNorm layer and step.

A model testing the fix for TorchScript found that a skipped step raised `AttributeError` if the layer had a child module with buffers, as after `prepare_qat`. Dotted names are now resolved (`test_skipped_step_restores_a_batch_norm_whose_child_module_has_buffers`).
