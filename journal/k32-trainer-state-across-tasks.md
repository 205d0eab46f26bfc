# K32: Mixed precision, DDP and parameter groups ended after the first task

A model testing the connectors found it: later tasks silently ran in F32, without DDP, or at the optimizer's default learning rate.

**Cause.** Accelerate flags a prepared model and never prepares it again, while `train_task` removed the wrapper and left the flag. Trainer pops `params` from the caller's dictionary.
The same mistake was in three more places: Trainer overwrites `num_steps` in `accelerator_config`, a generator of parameters is empty after one task, and NEFTune's hook outlives an exception.

**Fix.** `integrations/transformers_trainer/trainer_isolation.py` copies the options for each Trainer, and undoes the model's preparation before and after it.

**Tests.** `test_fifth_task_has_the_settings_of_the_first`, and `tests/integrations/test_distributed.py`, which now evaluates.

**Cost.** None: every task pays for the preparation that the first one did.
