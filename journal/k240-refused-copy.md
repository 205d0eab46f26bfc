# K240: A correct copy of the model was refused

**Closed** by [attempts](task-attempts.md): local models, outer optimizers and frozen blocks are accepted, and a copy is loaded back inside `edit_weights`. The rest of this entry describes release 0.4.0, whose detectors and their tests are deleted.

A model testing the connectors with generated loops found it. `submit_weights` refused a copy of a model that two optimizers with different parameters had trained, and a copy on which training had continued.

**Cause.** A copy was credited with the steps of only one optimizer's history.

**Fix.** The steps that `client/weight_lineage.py` traces from the submitted values back to the initial ones count as present ([K20](k20-retry-submits-zero-delta.md), which has the cost). Of 182 refused correct programs, 150 are now accepted.

**What remains.** An edit, a retry or several steps per batch end the trace, so such a copy may still be refused. So is a model that only an outer optimizer steps. Nothing is sent.
Judging a copy like its original was rejected: it would accept edited rollbacks that are refused now.

**Tests.** In `tests/integrations/test_weight_lineage.py`: `test_training_may_continue_on_a_copy`, and the expected failure `test_edited_copy_is_accepted_after_optimizers_with_different_parameters`.

**A regression.** A model testing the tracing found that one equal tensor, such as LayerNorm's ones, made an unrelated module count as a copy: 4 of 24 correct loops were newly refused. Constant and frozen tensors no longer identify a copy.
A local critic that is a `deepcopy` of the model is still refused if some batches step only it, since that looks like K20's wrong loop. `submit_weights` also refuses automatic marks for steps of parameters that are frozen by then, as it did before.
