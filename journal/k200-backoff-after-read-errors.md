# K200: Backoff multiplied a majority's disk errors

**Found by** a model testing histories: 5 s of disk errors on a majority cost up to 29 s of outage.

**Cause.** Each round has two restarts: one after the data is moved aside, and one after it is moved back ([K12](k12-failed-sync-on-a-majority.md)).
Both counted as failures, so the delay grew fourfold per round, and one more delay followed the end of the errors.

**Fix.** Moving the data back is no failure, and the replica restarts at once.

**Test.** `test_outage_after_read_errors_on_a_majority_is_at_most_twice_as_long_as_the_errors` in `tests/raft/test_reopening.py`. Without the fix, 9 s of errors cost 31 s.

**Cost.** A failing disk is tried twice as often. The backoff still doubles up to 32 s, so an outage can last twice as long as the errors. It carries over if they recur within 32 s: once, 6 s of such errors cost 27.5 s.
