# A test of log retention raced the leader's tick

**Found by** a run of `.ci/run` on a loaded machine at ecfd39cd. In `test_replica_frees_the_log_of_a_lagging_follower_when_its_own_disk_fills`, the healthy follower had 23 segments instead of at least 25.

**Cause.** An idle leader announces no retained index, and notices a lagging follower at its next tick. Until then, the other follower keeps only the minimum of log. By default that is 64 MiB or 16,384 entries, for a tick of 0.1 s.
The test lowers it to 2 KiB, or about 20 entries, and began its 600 commands at once. In 20 traced runs under load, up to 190 commands preceded that tick. Five runs ended below 25 segments, each with at least 90 such commands.

**Fix.** The test commits one command, and waits until the leader has counted the follower as stalled. Its 600 commands and its assertions are unchanged. With such a wait, 20 of 20 runs kept all 30 segments.

**Cost.** None for the product, which is unchanged.
