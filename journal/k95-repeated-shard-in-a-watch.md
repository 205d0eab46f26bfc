# K95: `WatchRecords` dropped claim ids if a shard was listed twice

A model testing the protocol sent one pair of shard and claim ids per answer to a claim. The first pair's ended claim was never reported.

**Cause.** The pairs became a dictionary, in which the last one won. **Fix.** They are merged, in `removed_claims` too.

**Test.** `test_a_shard_may_be_listed_twice`. **Cost.** None.
