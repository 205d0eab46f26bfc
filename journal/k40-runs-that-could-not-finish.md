# K40: LoRA on a mixture of experts, and `batch_rebalance`, could not finish a run

A model testing the connectors found both.

**Causes.** PEFT writes the set `target_parameters` in the order of the operator's hash seed, and members compared it as a list.
Trainer's `batch_rebalance` sampler pads its last step with repeated records, which `train_task` refuses, and with `dataloader_drop_last` it drops a whole step, not a batch.

**Fix.** Lists of names are compared as sets, which also repairs existing runs. `train_task` removes the sampler's padding, and ignores `dataloader_drop_last` below one step.

**Tests.** `test_order_of_the_names_in_a_setting_is_ignored`, and the `batch_rebalance` cases of `test_each_record_is_trained_once`.

**Cost.** None.
