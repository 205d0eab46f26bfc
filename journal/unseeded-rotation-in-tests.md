# A test of rotated uploads failed in about one run of a hundred

**Found by** a run of `.ci/run` at 79c41a75, which had passed on that commit before.
`test_open_session_rotates_only_weight_matrices_once_the_feature_is_enabled` requires a relative error between 0.3 and 0.43, and one tensor was outside.

**Cause.** A client draws each upload's rotation from `secrets`, also in the simulator, so the test's error differed in every run. Over 100,000 seeds:

| Tensor | Mean | Standard deviation | Range | Outside the bounds |
|---|---|---|---|---|
| `embedding`, 5,120 values | 0.366 | 0.006 | 0.339 to 0.393 | None |
| `adapter`, 400 values | 0.337 | 0.015 | 0.281 to 0.413 | 0.4%, all below 0.3 |

The encoder was right: by chance it was more exact than the lower bound allows. The test has three cases.

**Fix.** `seed_randomness` in tests/conftest.py seeds the uploads of every client in the test's process, and the global generators of Python and PyTorch.
Clients in other processes still draw their own seeds. Seeding `secrets` as a whole was rejected, because all test clusters would then have one run id.

**A check for every seed.** No lower bound holds for every rotation, since the rotated values can lie near the quantizer's levels. But the error is a function of the seed.
The test now reads the seed of the upload, and requires the model to equal the delta's round trip through unbiased blocks of 2 bits with that seed, to a relative 1e-5.
`test_reference_quantization_has_the_error_of_two_bits` keeps both bounds for that round trip, with a constant seed.

| Mutation | Old test | New tests |
|---|---|---|
| 1, 3 or 4 bits in the client; 3 bits or a fourfold step in the codec; a halved scale | Fails | Fail |
| `adapter` or every tensor is exact; a vector is rotated; the update names another seed | Fails | Fail |
| The scale minimizes the error, and so is biased | Passes | Fail |
| None, with three seeds whose error is below 0.3 | Fails | Pass |

**Cost.** None for the product.
