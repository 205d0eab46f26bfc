# K46: An ignored generator, drifting constants and a wrapped mean

**Found by** a model that followed up leads on the real system.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With a generator as `buffer_names`, variances went negative | Validation used it up | `submit` refuses what is not a collection, and the run's buffers apply whatever it lists | `test_generator_of_buffer_names_is_refused` in `tests/client/test_buffers.py` |
| Constant buffers drifted by up to 10 ULP | `v * (1 - f) + v * f` rounds | The mix is computed in F64 and clipped to its two inputs | `test_constant_buffer_keeps_its_values` in `tests/aggregation/test_folding.py` |
| U8 deltas of 200 and 100 averaged to 22 | A wrapped delta is ambiguous without its base, which only the client has | The client sends a difference beyond the signed range in a wider dtype. The mean saturates. | `test_integer_mean_takes_differences_beyond_half_of_the_range` in `tests/client/test_buffers.py` |

A 64-bit difference is still read as signed, since there is no wider dtype.

**Cost.** Such an integer tensor has twice the bytes. Stores accept the wider dtype, which those of 0.3.0 refuse.
