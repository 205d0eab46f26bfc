# K202: A majority with malformed databases could hardly be recovered by force

**Found by** a model reading its fix of [K12](k12-failed-sync-on-a-majority.md). In a test, the two damaged replicas reported that they were unrepairable in none of 100 samples.
`status` and `force-recovery` both depend on that report.

**Cause.** A replica moved its data back as soon as it knew that no peer had all of it, failed again, and spent its backoff stopped.

**Fix.** If reopened data fails again, the replica starts its recovery at once and spends the backoff there.
It still reopens the data, in the end every 32 s, because SQLite reports a failed read and a malformed page with the same code.

A model testing the fix found that `status` then advised `force-recovery` for intact data whose read errors had just ended. Following that lost an update. It now says to wait for the reopening first.

**Beside a dead voter.** A model testing that advice lost 5 of 10 updates. With a silent voter the replica never reaches `Phase.UNREPAIRABLE`, so it reopened nothing, and after the override it copied a lagging log.
Now an override makes it reopen the data once, if that may be ahead of every remaining log. The override stays in force until the replica sees a new commit, so one command also suffices for permanent damage.
Counting the ignored voter as damaged was tried first: with permanent damage, the override then never succeeded.

**Tests.** `test_majority_with_malformed_state_stays_unrepairable_until_recovery_is_forced` and the `test_override_*` tests in `tests/raft/test_reopening.py`.

**Cost.** None known. A `force-recovery` that arrives during a reopening must be repeated.
