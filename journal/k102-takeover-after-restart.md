# K102: A restarted client missed a takeover

Found by a model testing takeovers.

**Symptom.** A client that restarted just after an expiry left 2,000 freed records unclaimed for over 45 s.

**Cause.** The watcher searched the backlog once per page of freed tags. Records that were still being loaded or registered were never searched.

**Fix.** Until the source is registered, the backlog retains the fingerprints and matches each new record against them. Reading the shard's list again would not do, since loading may outlast its 2 minutes. A shard whose list overflowed during loading is looked up again afterwards.

**Test.** tests/client/test_takeover.py. The repeated lookup has no test.

**Cost.** Up to about 4 million fingerprints (16 MiB) during loading. Beyond that some are evicted, and their records are claimed in the normal order. A record is taken over only once it is loaded.
