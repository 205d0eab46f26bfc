# K24: Steps were credited to the wrong records

**Superseded by [the step planner](step-planner.md).** A step after an iteration with neither a backward pass nor a statement is now refused. The rest of this file, with its modules and tests, describes release 0.4.0.

A model testing the connectors found three ways, each of which lost records or trained them twice.

| Trigger | Cause | Fix |
|---|---|---|
| A prefetcher around `iter_steps` | A step counted for the newest iteration. | `integrations/prefetch_detector.py` refuses the first such step. It tells a prefetcher from `continue` by the rows that reach the model, or if those are unknown, by who reads which list. |
| A callback raises in `on_step_end` | The marking callback ran last. | A callback at the head of the list marks the step in `on_optimizer_step`. A change of the weights without a mark is refused. |
| Reentrant checkpointing under Accelerate | Each nested backward pass counted as a batch. | Only the outermost pass counts, for the batches whose nodes it has. |

**Tests.** `tests/integrations/test_step_account.py`, and `test_progress_can_be_submitted_after_a_callback_raises`.

**Cost.** A walk of the stack per iteration and per backward pass. The batches of up to 16 skipped iterations stay in memory until the next step.

**After a review.** A model testing the fix put a progress bar between the prefetcher and `iter_steps`, which hid the prefetcher. The detector now takes the innermost function that both requested and read
the first iteration, instead of the direct caller. After a first iteration that was only read, it also refuses a step whose own list is unread.

Reads alone missed a prefetcher that starts after the first step, and refused a generator that moves each list to a device if the loop skips its first step. Both are now decided by the model's inputs.

**What remains.** If the inputs are unknown (journal/k23-steps-without-gradient.md), consider a wrapper that copies lists 1 and 2 before a step.
The loop has either skipped list 1 and trained list 2, or prefetched list 2 and trained list 1. The requests, reads, passes and steps are the same, so no rule over them is right for both.
The step is refused at the start of the loop and accepted later. `tests/integrations/test_known_gaps.py` has both expected failures.
