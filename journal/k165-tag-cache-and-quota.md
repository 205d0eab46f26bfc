# K165: losing the tag cache costs quota

A model listing the promises found that losing the state directory "costs only time", although the key quota never resets. `test_lost_tag_cache_costs_no_quota`, an expected failure, reproduces it:
the same records, tagged again from empty state directories, end in `QuotaExceededError`.

**Why the quota cannot forgive a repetition.** It bounds how many guessed texts a member can test under one key. A blinded element is uniformly distributed whatever its text, so a request
that repeats 50 million records has the same distribution as one with 50 million new guesses. Any rule that admits the first without limit, such as a reset per run or a refill
over time, admits the second. Deterministic blinding would make repetitions recognizable, but it shows the key service which records repeat.
It could work per batch, with one stored digest each. But the blinds must then follow from what survives the loss: the source and the credentials. The operator, who wrote the credentials with `member add`, could compute the request for a guessed batch and compare, which blinding exists to prevent.
A separate secret has to be stored somewhere, and the cache can be kept in the same location.

**What was done.** The statement was wrong, and is corrected. The default allows 50 million records to be tagged twice per key node, the error names the setting that the operator raises,
and the records that have tags are trained first (K112). No record is lost or trained twice.
