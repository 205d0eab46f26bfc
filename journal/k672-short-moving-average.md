# K672: a moving average of two small steps is refused as a checkpoint

**Closed** by [a declaration](continuity.md). The rest of this entry describes release 0.6.0.

**Found by** a model testing [K300](k300-rollback-in-own-loops.md)'s search for scaled checkpoints, which caused it. It is open. 0.5.0 accepted the update.

**Cause.** With a decay of 0.9999 and a rate of 1e-4, the second step adds about 1e-8 to each weight, which is within F32 rounding. The submitted weights therefore match a multiple of the first step's change.

**Why it stays.** A scaled checkpoint is rounded by as much, so a smaller tolerance would accept it, and its discarded steps' records would be done. No change was tried.

**Test.** The expected failure `test_moving_average_of_two_small_steps_is_accepted` in `tests/integrations/test_parameter_sample.py`.
