# K31: Buffers were wrong in three ways

**Found by** models testing aggregation and the connectors.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Variances of 1 and 9 at equal shares gave 9 | After the first round, the buffer was a moving average over half a round | A version's state keeps the round's weighted mean. Until the round ends, the previous mean has the missing share. | `test_buffer_is_the_weighted_mean_of_every_round` in `tests/aggregation/test_folding.py` |
| A sharded model's variances went negative | `init` dropped the shards' metadata, and so `bodega.buffer_names` | It merges that of the shards and the index, and refuses conflicts | `tests/cluster/test_initial_model.py` |
| A BF16 variance of 0.001 arrived as 0 | The client rebuilt it as base + BF16(value − base) | `submit` takes `buffer_values`, which the PyTorch and Flower connectors pass | `test_buffer_value_below_the_rounding_of_its_delta_arrives_exactly` in `tests/client/test_buffers.py` |

A trainer that gives only a delta, as with `bodega train --trainer`, at first still got base + delta. The client now keeps weak references to the arrays that `load_model` returned,
and sends the one whose difference from the base equals the delta. That is exact for the guide's loops. Without such an array, `submit` refuses a 16-bit delta of a positive buffer
if its rounding may exceed 1/8 of a value; that trainer must pass the values. Refusing every inexact delta would stop correct runs whenever a running mean crosses zero, and
an F32 delta errs by only 6e-8 of the base. The tests follow the one in the last row.

**Cost.** Two more arrays per buffer in the state of a version that ends within a round. Buffers lag by up to a round instead of half of one.

**Effect on the loss.** Seed 1 of the quality table, with this fix and rule version 4 of the ledger. Only the BatchNorm rows changed; the other 18 agree to four decimals.

| BatchNorm regression | Before | Now |
|---|---|---|
| 32 members | 0.4622 | 0.4624 |
| 256 members, 4 rounds; 8 rounds | 1.034; 0.768 | 0.946; 0.746 |
| 256 members, simultaneous start | 1.093 | 0.989 |

**A regression.** The fix's tester showed that the refusal also hit a running mean whose values are all positive. A mean is subtracted, so only its absolute error matters, and `running_mean` and `moving_mean` are now exempt (`test_positive_running_mean_may_approach_zero`).
Exempting every name that ends in `mean` let a divisor named `square_mean` become 0 (the next test).
The next tester found that one zero in a variance, as for a constant channel, turned the check off for the whole tensor. It now applies to the positive values of a tensor that is named like a variance (the same test).
Applying it to every tensor without a negative value refused a pruning mask, so 0.4.0 let a divisor with a zero and another name become 0.

**Closed.** A mask entry that becomes 0 and a divisor that becomes 0.0001 have the same 16-bit delta, so both are now refused. `submit(weights=...)` sends the values, and is exact for both.
If two live results of `load_model` give the delta but differ, neither is used (`test_loaded_arrays_that_differ_but_give_the_same_delta_are_refused`); the older one used to be sent.
