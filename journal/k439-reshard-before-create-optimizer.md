# K439: with FSDP2, an evaluation in `training_context` left the root's parameters untrained

Found by a model testing the training connectors.

**Symptom.** All records were done, and the embeddings and the head equaled the initial model's.

**Cause.** After a forward pass, `model.parameters()` yields temporary copies, which `create_optimizer` got.

**Fix.** `train_model` reshards the model before it calls `create_optimizer`.

**Test.** `train_fsdp2` in `tests/integrations/sharded_member.py` evaluates first, and reads the model's own parameters.
