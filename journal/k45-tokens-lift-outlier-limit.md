# K45: An overstated token count lifted the outlier limit

**Found by** a model that followed up leads on the real system.

**Symptom.** A diverged trainer stated 20 million tokens for 8 records, and its update at 10,000 times the median was accepted.

**Cause.** The other members' norms were scaled up by the ratio of stated work, without a bound.

**Fix.** Stated work scales them at most fourfold beyond the ratio of the records, which the ledger knows. With equal records the limit is thus at most 120 times the median.
An honest task with 32 times the tokens stays below that even if its norm grows in proportion.

**Test.** `test_limit_is_scaled_up_for_a_larger_task` in `tests/ledger/test_outliers.py`.

**Cost.** It refused honest members with far longer records, until [the limit followed plausible token counts](honest-norms.md). The change starts with [rule version 4](k38-stated-work.md).
