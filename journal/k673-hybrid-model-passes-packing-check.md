# K673: the packing check accepts a hybrid model with random weights

**Found by** a model testing the connectors. It is open.

**Symptom.** Falcon-H1's Mamba layers mix packed items, but a randomly initialized one passes the check of [K438](k438-packed-items.md). The tester's model with larger weights had a relative effect of 0.77, which is refused.

**Cause.** The limit for the previous item's relative effect is 0.05, and a model object is checked once. These are the effects in 145 architectures with four small, random layers, on a CPU:

| Models | F32 | BF16 |
|---|---|---|
| Those that separate items | At most 5.2e-7 | 0 |
| `falcon_h1` | 0.0012 | 0.0034 |
| `inkling_text` | 0.03 | 0.033 |
| The others | At least 0.1 | At least 0.1 |

**Why it stays.** A limit of 1e-4 would classify all of these correctly. But it is below the rounding of BF16 and TF32, and on a GPU the rounding in a mixture of experts or with dynamic quantization depends on the whole batch.
It could refuse correct programs there, and no GPU was available to measure that. Checking each task would only refuse the model once its layers have learned to mix the items.

**Test.** The expected failure `test_hybrid_model_with_random_weights_is_refused` in `tests/integrations/test_packing_check.py`.
