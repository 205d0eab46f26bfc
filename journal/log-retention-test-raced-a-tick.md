# A test of log retention raced the leader's tick

**Found by** a run of `.ci/run` on a loaded machine at ecfd39cd. In `test_replica_frees_the_log_of_a_lagging_follower_when_its_own_disk_fills`, the healthy follower had 23 segments instead of at least 25.

**Cause.** An idle leader announces no retained index. A deferred follower counts as in sync until it is sent entries, which takes up to 5 ticks, and the leader notices its lag at the next tick.
Until then, the other follower keeps only the minimum of log. By default that is 64 MiB or 16,384 entries, for about 0.6 s; beyond that, a failover could cost the lagging follower a snapshot.
The test lowers the minimum to 2 KiB, or about 20 entries, and began its 600 commands at once. In traced runs under load, the follower dropped up to 184 entries.

**Failed attempt.** Waiting for `stalled_ticks` still failed 4 of 56 runs, because a deferred follower is counted there too.

**Fix.** The test commits one command, and waits until the leader has sent it to the lagging follower and announces an index. Its 600 commands and its assertions are unchanged. It then passed 200 of 200 runs under load.

**Cost.** None for the product, which is unchanged.
