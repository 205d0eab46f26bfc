# K43: With fewer than four members, only the absolute limit applied

**Found by** the model that wrote the [outlier limits](outlier-refusal.md).

**Symptom.** After honest updates with a root mean square of 0.01, one of 999 was accepted.

**Cause.** The relative limit needs three other members, because one tiny trial run would otherwise set it.

**Fix.** Until then, the largest accepted update stands for the median. A maximum cannot be lowered by a trial run, and if there were only trial runs, the limit is still half of the initial model's norm.
With only that floor, one trial locked out the honest members of a model with a small initialization. So until two other members have a sample, a root mean square of 3 always passes.
The run's first update is compared with the initial model. The operator's guide has the table.

**What remains.** Nothing shows the honest size of a run's first update, so it may have 30 times the initial model's norm, or a root mean square of 3 if that is more. A trainer that diverges
by less than 30 times per task raises the limit as it goes. Runs of earlier releases lack the initial norm, and count as starting from zeros.

This is within the promise: the guide applies the median only once three other members have a sample. No rule can do without that evidence. Take a model of zeros and a first update with a root mean
square of 20. It is correct for a regression whose coefficients are near 20, and has diverged for one whose coefficients are near 0.02. The servers see no record or loss, so they have the same
manifest, history and bytes in both runs. Waiting for other members would stop a member that is alone; release 0.2.0 tried [deferring such updates](outlier-refusal.md).

**Tests.** `test_largest_accepted_update_sets_the_limit_until_there_is_a_median` and the next in `tests/ledger/test_outliers.py`.

**Cost.** An honest first update that is far larger than the model needs a higher `--max-ratio`. One new field in the manifest. The change starts with [rule version 4](k38-stated-work.md).
