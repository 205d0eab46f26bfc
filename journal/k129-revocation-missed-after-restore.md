# K129: a process that ran through a restore missed a later revocation

**Found by** a model testing the operator's tools. After a copy, a revocation, a restore and a second revocation, a running key service still served the second member.

**Cause.** A process waited for a control version above its own. That version was a count, which the restored ledger used again. A process also
dropped the revocations that came with a lower topology version, and saved only the ledger's current ones.

**Fix.** It waits for any control state with another digest, always applies the revocations, and saves all that it has seen.

**Test.** `test_process_that_runs_through_a_restore_gets_and_keeps_every_revocation` in `tests/simulation/test_restore.py`.

**Cost.** `WatchControlState` has `known_digest` instead of `known_version`, which is incompatible between servers.
