# K139: An undeclared buffer was replaced with its rounded download

**Found by** a model testing the clients.

**Symptom.** With a plain `state_dict` as the initial model, one update made 8,191 of 8,192 values of a constant table wrong.

**Cause.** Tasks downloaded it as BF16, like a weight, and uploaded that as its value.

**Fix.** [K37](k37-weights-listed-as-buffers.md) keeps it out of the model, but the task would still train with a wrong table. So `submit` refuses, and names the missing declaration.
In a run of an earlier release, which cannot declare it any more, an unchanged one travels as a delta of zero.

**Test.** `test_undeclared_buffer_is_not_replaced_with_its_rounded_download` in `tests/client/test_buffers.py`.

**Cost.** Such a model needs `save_initial_model`, or `bodega.buffer_names` in its metadata.
