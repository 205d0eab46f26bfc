# K593: a write to a single frozen value through `.data` was not noticed

**Found by** a model that compared the documents with the code.

**Cause.** After the first task, `FrozenWeights` compared a tensor only if its address, version counter, middle row or middle column had changed. Such a write changes none of them, so later updates were trained on another base model.

**Fix.** The signature also has the checksum that [K300](k300-rollback-in-own-loops.md) uses for trainable parameters. It only decides whether the existing comparison runs, so it refuses no unchanged tensor.

**Cost.** Each load and submission reads the frozen tensors once on their device. For 125 million values on one CPU core, a check takes 0.044 CPU-s instead of 0.004 in BF16, and 0.068 instead of 0.005 in F32. No GPU was measured.

**Remaining.** The checksum adds the values of a block, so it misses changes that cancel there. Tensor subclasses that `detach` preserves, and 16-byte values, have only the sample.

**Test.** `test_write_to_a_single_value_through_data_is_refused` in `tests/integrations/test_frozen_weights.py`.
