# K260: Ctrl-C inside the account of steps leaves it unusable

**Closed** by [attempts](task-attempts.md): no history of weights is left that an interrupt could make inconsistent. The rest of this entry describes release 0.4.0, whose detectors and their tests are deleted.

A model testing the client interrupted PyTorch loops at random times, and continued. Five times the next submission or retry raised `KeyError`. Once, every later backward pass of the model raised `AttributeError`.

**Cause.** `observe_weights` stores a state's digest before its chain of steps. The second symptom is inferred to come from gradient hooks that an interrupted constructor left on the parameters.

**Open; no fix was tried.** The error comes before anything is sent, so the records are trained by a later task. Carrying on with a half-recorded state could credit the wrong steps.
`test_interrupt_while_the_weights_are_observed_ends_in_a_verdict_or_a_clear_error` is expected to fail.
