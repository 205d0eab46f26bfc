# A test of rotated uploads failed in about one run of a hundred

**Found by** a run of `.ci/run` at 79c41a75, which had passed on that commit before.
`test_open_session_rotates_only_weight_matrices_once_the_feature_is_enabled` requires a relative error between 0.3 and 0.43, and one tensor was outside.

**Cause.** A client draws each upload's rotation from `secrets`, also in the simulator, so the test's error differed in every run. Over 100,000 seeds:

| Tensor | Mean | Standard deviation | Range | Outside the bounds |
|---|---|---|---|---|
| `embedding`, 5,120 values | 0.366 | 0.006 | 0.339 to 0.393 | None |
| `adapter`, 400 values | 0.337 | 0.015 | 0.281 to 0.413 | 0.4%, all below 0.3 |

The encoder was right: by chance it was more exact than the lower bound allows. The test has three cases.

**Fix.** `seed_randomness` in tests/conftest.py seeds the uploads of every client in the test's process, and the global generators of Python and PyTorch. The bounds are unchanged.
Clients in other processes still draw their own seeds. Seeding `secrets` as a whole was rejected, because all test clusters would then have one run id.

**Cost.** None for the product.
