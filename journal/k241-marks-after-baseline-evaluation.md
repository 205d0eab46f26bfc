# K241: Marks were lost after a baseline evaluation

Since [continuity](continuity.md), marks never return after a reload.

**Closed** by [attempts](task-attempts.md): after a reload, marks return only if all trained parameters are restored exactly. Otherwise an earlier optimizer is refused. The rest of this entry describes release 0.4.0, whose detectors and their tests are deleted.

A model testing the connectors with generated loops found it. A loop called `load_weights` in the middle of a task, restored its trained weights by `load_state_dict`, and continued with an optimizer that had a part of the model.
The earlier records were in the update but not done, so a later task would train them again.

**Cause.** That optimizer's history took the restored values for a checkpoint. The present steps then differed from the saved ones, and the marks did not return.

**Fix.** `StepLog.save_steps` ignores that checkpoint if all saved steps are present again. It has no cost.

**What remains.** The marks are still lost if the partial optimizer also ran before the evaluation, and another optimizer changed its parameters afterwards.

**Attempt that failed.** Observing the weights before `load_weights` overwrites them turned that case into a refusal, but accepted 4 wrong programs of 5,761 that are refused without it.

**Tests.** In `tests/integrations/test_weight_lineage.py`: `test_part_of_the_model_may_be_trained_after_a_baseline_evaluation`, and the expected failure `test_earlier_optimizer_may_continue_after_a_baseline_evaluation`.
