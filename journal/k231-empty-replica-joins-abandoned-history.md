# K231: an empty replica revived an abandoned history

**Found by** a model testing the operator's tools. Beside the returned server of [K230](k230-abandoned-history-replaces-restore.md), another started empty and copied its log. The two served a ledger with 15 of 105 updates.

**Cause.** A recovering replica copies the log with the highest term and index, which mean nothing across a fork.

**Fix.** Without a leader, it waits while two peers continue its log with conflicting commits. A model testing the fix found that `status` then advised bringing back the abandoned history's servers; it no longer does.

**Test.** `test_empty_replica_between_two_histories_waits_until_one_is_removed`.

**Cost.** That group is down until the operator has removed one history and used `force-recovery`.
