# K440: another `lora_alpha` was accepted if a module contained the PEFT model

Found by a model testing the training connectors.

**Symptom.** A member with `lora_alpha=64` made records done in a run with 8.

**Cause.** Only the outermost module was tested for an adapter.

**Fix.** `save_initial_model` pins the settings of all inner adapters in module order, because wrappers change the modules' paths. `load_weights` compares them.

**Remaining.** A run that an earlier release has started lacks these settings, and members of earlier releases ignore them.

**Test.** `test_settings_of_an_adapter_within_another_module_are_checked`.
