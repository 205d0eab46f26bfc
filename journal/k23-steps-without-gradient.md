# K23: A batch without a gradient counted as trained

A model testing the connectors showed it with a caught out-of-memory error, `zero_grad(set_to_none=False)`, a callback that clears gradients, and BatchNorm in a loop without an effective step.

**Cause.** Each guard tested one symptom: that a step had run, that a gradient was `None`, or that the whole delta was 0.

**Fix.** `client/gradient_monitor.py` serves `iter_steps`, `train_task` and plain loops. It notes after each backward pass whether the gradients are absent, 0 or nonzero; only clearing lowers that level.
`integrations/iteration.py` attributes backward passes to batches by autograd's node numbers. A batch that identifiably has no gradient goes to a later task; other losses are refused.
A plain loop's test for a zero delta leaves out buffers and integers.

**What remains.** If the loop copies or indexes the list of batches, and only one of them has a forward pass, that looks like one pass for all of them.

**Failed attempt.** PyTorch's `_current_graph_task_execution_order` fails an internal assertion in a parameter's hook, so the graph is walked from its roots.

**Tests.** `tests/integrations/test_step_account.py`, `tests/integrations/test_plain_loops.py`, and `test_batches_whose_gradients_a_callback_clears_are_trained_later`.

**Cost.** A hook per trainable tensor, and one or two waits for the device per backward pass. Nothing ran on a GPU.

**After a review.** A model testing the fix lost 22 of 132 records by copying two batches and catching one's out-of-memory error. A single unattributed pass is now refused if autograd nodes outside its graph
number more than 16, or more than half of the graph's. Refusing every such pass was rejected: it would refuse loops that concatenate their batches. One pass per slice of the list had been refused, and now counts.
`tests/integrations/test_known_gaps.py` has what remains.

Two correct loops over copied batches are refused, and are expected failures there. One sums the losses of a compiled model; the probable cause is that tracing creates nodes outside the graph, as a discarded forward pass does.
The other has one backward pass for three batches and one for a regularizer, which cannot be told from two trained batches and a skipped one.
