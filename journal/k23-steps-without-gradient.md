# K23: A batch without a gradient counted as trained

**Superseded by [the step planner](step-planner.md).** A step whose batches lack a backward pass is now refused until the loop marks them, and removing rows is the loop's own statement. The rest of this file, with its modules and tests, describes release 0.4.0.

A model testing the connectors showed it with a caught out-of-memory error, `zero_grad(set_to_none=False)`, a callback that clears gradients, and BatchNorm in a loop without an effective step.

**Cause.** Each guard tested one symptom: that a step had run, that a gradient was `None`, or that the whole delta was 0.

**Fix.** `client/gradient_monitor.py` serves `iter_steps`, `train_task` and plain loops. It notes after each backward pass whether the gradients are absent, 0 or nonzero; only clearing lowers that level.
`integrations/own_loop/iteration.py` attributes backward passes to batches by autograd's node numbers. A plain loop's test for a zero delta leaves out buffers and integers.

`integrations/model_calls.py` notes the inputs of the model's calls during an iteration. If the calls with a backward pass have too few rows, or the passes cannot be attributed, their rows are compared with the batches by value.
The compared field is the one that has the rows of the model's first input, or of a later input if equal rows leave the result open.
A missing batch goes to a later task, and a missing row is declined. A row is taken as missing only if every input comes from the batches and no node outside the calls uses a parameter.

**Attempts that failed.**

- PyTorch's `_current_graph_task_execution_order` fails an internal assertion in a parameter's hook, so the graph is walked from its roots.
- Counting passes alone took one pass over a copied list for a pass over all of it: a model testing it lost 22 of 132 records. It also refused a pass per concatenated slice, and a separate pass for a regularizer.
- Comparing only a batch's first field lost 9 of 45 records when that field had the labels.
- Judging by one input declined 15 of 45 trained records that only lacked an optional image. No row is now taken as missing if another input has one of its fields.
- Ordinary forward hooks broke `torch.jit.script` of the model and of its copies, so they are hidden from both.
- Counting the nodes outside the graph finds a discarded forward pass, but refused a model that `torch.compile` had just traced. That test is now skipped in an iteration that compiles.

**What remains**. The inputs are unknown if the loop changes their values, calls only submodules, or compiles a model other than the one that it passes to `load_weights`.
The client then sees only reads of the list and backward passes, which are the same within each of these pairs:

| Correct | Loses records | Result |
|---|---|---|
| Copies three batches, and trains their concatenation | Copies three, and trains the first | Accepted |
| Trains a transformed batch | Trains some of its rows | Accepted |
| Trains three copies in two concatenations, or in one pass with a second for a regularizer | Trains two of three copies | Refused |

Telling them apart needs the data flow of every tensor operation, by a tensor subclass or a dispatch mode. That was not tried, because it would run Python code in each of the model's operations.

A plain loop that replaces a batch's loss by a constant is refused. No parameter gets a gradient, exactly as when it catches an error and steps anyway, and in both the record is not in the weights.
Only `batch.mark_trained()` or `batch.mark_untrained()` can say whether that was intended.

**Tests.** `tests/integrations/test_step_account.py`, `tests/integrations/test_plain_loops.py`, and `test_batches_whose_gradients_a_callback_clears_are_trained_later`.

**Cost.** A hook per trainable tensor, and one or two waits for the device per backward pass. During an iteration the model has two forward hooks, which copy its integer inputs and sum the rows of the others on their device.
Nothing ran on a GPU.

A loop that drops rows and passes the others twice had its equal masks taken for those of the dropped rows; the match now allows for the repetition. If the row count then equals the batch's, the rows are not compared, since that would wait for the device in every step.

**Inputs that equal a dropped row.** A test that failed at random showed that a dropped row was done if its tokens equaled a mask. So was one whose first token equaled a class label, as token 1 at the start of every row does.
Every input had been matched against the tokens. If all inputs of a call are fields of the same rows, only the widest inputs that match those rows now count (`test_dropped_row_is_not_done_if_its_tokens_equal_another_input`).

The old and the new comparison ran on 50,000 random iterations, two thirds of them with 3 or 10 distinct tokens so that values coincide.

| Iterations | Became exact | Were exact, and are no longer |
|---|---|---|
| 12,965 that drop rows | 3,668 | 2, which also repeat the other rows |
| 37,035 that drop none | 0 | 137: in 50 a row is taken as missing, and in 87 the result is unknown |

In those 137, the loop passes its first field for only some rows, or passes only that field beside random integers, and a coincidence had covered the other rows. Such a false result also occurs in 586 others, before and after.
Three other rules misjudged loops that pass all fields of all rows: comparing the inputs in pairs, narrowing each match to the common rows, and keeping only the input with the fewest matches.
Dropped rows are still done if the model's first input has equal rows, as a mask or a label does, and is passed twice or equals another input.
For 4 batches of 256 rows, a comparison took 25 ms instead of 21 ms in one run of an earlier version of the rule. Most steps need none.

A model testing the alignment of a call's inputs found it quadratic in loops that call the model twice. With 4,096 rows, three such loops took 3,285, 1,140 and 1,833 ms per step instead of 694, 37 and 70.
Equal rows now share a set, and they take 412, 538 and 535 ms (single runs on shared cores).
