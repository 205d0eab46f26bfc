# K631: `node replace` imported another run's revocations

**Found by** a model testing [K578](k578-new-node-lacks-named-operators-changes.md)'s fix. A server had another cluster's data, and replacing it revoked a member of the same name and listed that cluster's operator.

**Cause.** The reader of stopped ledger replicas checked no run id. `member revoke`, `init --previous-run` and `restore` use it too.

**Fix.** It skips a replica whose log names another run.

**K662.** A replica whose log metadata was unreadable named no run and was still read. The nearest data that names a run now decides: the process's other logs, then the node's other registries and its store.

**What remains.** If nothing on the node names a run, because all of it is damaged or from release 0.3.0, the replica is read: skipping this run's damaged replica could lose a revocation.
An attempt skipped it only if the other replicas form a majority. That passed the strict xfail, but failed `test_nearest_data_names_the_run_of_a_damaged_ledger`, and would lose the revocations that a rolled-back majority lacks. It was taken back.

**Tests.** `test_stored_ledger_of_another_run_is_not_read` and `test_nearest_data_names_the_run_of_a_damaged_ledger`. The strict xfail `test_revocation_in_another_runs_damaged_ledger_is_not_imported` shows what remains.
