# K24: Steps were credited to the wrong records

A model testing the connectors found three ways, each of which lost records or trained them twice.

| Trigger | Cause | Fix |
|---|---|---|
| A prefetcher around `iter_steps` | A step counted for the newest iteration. | `integrations/prefetch_detector.py` refuses the first such step. It tells a prefetcher from `continue` by who reads which list. |
| A callback raises in `on_step_end` | The marking callback ran last. | A callback at the head of the list marks the step in `on_optimizer_step`. A change of the weights without a mark is refused. |
| Reentrant checkpointing under Accelerate | Each nested backward pass counted as a batch. | Only the outermost pass counts, for the batches whose nodes it has. |

**Tests.** `tests/integrations/test_step_account.py`, and `test_progress_can_be_submitted_after_a_callback_raises`.

**Cost.** A walk of the stack per iteration and per backward pass.

**After a review.** A model testing the fix put a progress bar between the prefetcher and `iter_steps`, which hid the prefetcher. The detector now takes the innermost function that both requested and read
the first iteration, instead of the direct caller. After a first iteration that was only read, it also refuses a step whose own list is unread.

A generator that moves each list to a device is refused if the loop skips its first step: it makes the same requests and reads as a prefetcher. `tests/integrations/test_known_gaps.py` has the expected failure.
