# K47: A change to the frozen weights after the first task went unnoticed

A model following other testers' leads found it: `unmerge_adapter()` after `load_weights` moved the base weights by several times their norm, and all updates were accepted.

**Cause.** A model was compared with the run's hashes only once.

**Fix.** `load_weights` and `submit_weights` compare every frozen tensor with its state at that first check (`integrations/model/frozen_weights.py`).
Hashing again was rejected, because a correct merge and unmerge leaves rounding errors. So was sampling, which misses a changed row. Each row is projected on a random direction and compared with a tolerance.

**Test.** `test_change_of_frozen_weights_is_refused_beyond_rounding`.

**Cost.** Two reads of the frozen weights per task, on their device.
