# K252: one hung read blocked the loads of a process's other shards

**Found by** a model reading the shards, and reproduced with a scripted log, not on real processes. While a new leader's read of one index filter hung, another shard of the process did not start to serve.

**Cause.** A process loads at most 2 million tags at once, to protect its event loop. A shard kept its share of that limit until it had also read its filters, which a worker thread does.

**Fix.** A shard releases its share once its tables are built, and then waits for the reads. The shard whose read hangs still serves only after it returns.

**Test.** `test_hung_filter_read_of_one_shard_delays_no_other_load`.

**Cost.** The first filter reads of several large shards may overlap.
