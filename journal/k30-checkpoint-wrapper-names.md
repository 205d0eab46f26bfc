# K30: The export of a model with checkpoint wrappers loaded without its blocks

A model testing the connectors found it: the trained loss was 0.66, and that of the loaded export 3.8 to 5.6, with no error.

**Cause.** Tensors were named by `named_parameters`, which shows `_checkpoint_wrapped_module.`. `state_dict` and `load_state_dict` hide it.

**Fix.** A tensor has its name in `state_dict`, matched by identity, so members may also differ in their wrappers. A run that 0.3.0 started keeps its names and its fingerprint, and its export omits the prefix.

**Test.** `test_export_of_a_model_with_checkpoint_wrappers_loads`.

**Cost.** None.
