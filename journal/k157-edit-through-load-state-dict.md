# K157: Editing weights through `load_state_dict` is refused (open)

**Closed** by [attempts](task-attempts.md): `edit_weights` states that a `load_state_dict` is an edit. The rest of this entry describes release 0.4.0, whose detectors and their tests are deleted.

A model testing the fix of K20 perturbed a task's weights that way before the first step. `submit_weights` refused the task, which 0.3.0 accepted.

**Cause.** That fix takes any `load_state_dict` with other weights for a restored checkpoint. The error and the guide name the remedy, an edit in place.

**Why it stays.** Comparing values recognizes only the checkpoints that this client has seen. A restarted trainer that resumes from a file calls `load_state_dict` with unknown values near the initial ones,
and so does one that perturbs its weights. Accepting both trains the checkpoint's records twice without an error; refusing both costs the second program a change of one line.
An earlier call of `state_dict` does not separate them, since a partial load starts with it too.

**Test.** `test_weights_may_be_edited_through_load_state_dict`, expected to fail.
