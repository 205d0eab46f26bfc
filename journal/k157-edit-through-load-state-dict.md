# K157: Editing weights through `load_state_dict` is refused (open)

A model testing the fix of K20 perturbed a task's weights that way before the first step. `submit_weights` refused the task, which 0.3.0 accepted.

**Cause.** That fix takes any `load_state_dict` with other weights for a restored checkpoint. It stays, since such a checkpoint silently trained records twice. An edit in place works.

**Test.** `test_weights_may_be_edited_through_load_state_dict`, expected to fail.
