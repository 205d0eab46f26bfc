# K631: `node replace` imported another run's revocations

**Found by** a model testing [K578](k578-new-node-lacks-named-operators-changes.md)'s fix. A server had another cluster's data, and replacing it revoked a member of the same name and listed that cluster's operator.

**Cause.** The reader of stopped ledger replicas checked no run id. `member revoke`, `init --previous-run` and `restore` use it too.

**Fix.** It skips a replica whose log names another run.

**What remains.** A replica whose log metadata is unreadable, or from release 0.3.0, names no run and is still read (K662), because skipping this run's damaged replica could lose a revocation.
The process's other logs could name the run; that was not tried. The test's damaged case is an expected failure.

**Test.** `test_stored_ledger_of_another_run_is_not_read`.
