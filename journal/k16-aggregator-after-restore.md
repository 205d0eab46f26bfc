# K16: An aggregator that ran through a restore published nothing more

**Found by** a model testing the operator's tools.

**Symptom.** After the servers were restored, 5 of 8 updates were aggregated and `model export` failed.

**Cause.** The active aggregator polled for the update after its cached version, which belonged to the lost history. A version that was being computed during the restore could even be
published for other updates with the same numbers.

**Fix.** Before each version, the aggregator reads the newest version, the accepted count and the timeline mark in one request. The publication carries that mark, and the ledger refuses a
mark that its history lacks.

**Tests.** `tests/simulation/test_aggregator_restore.py`.

**Cost.** One more round trip to the ledger per version. After a restore, the first version waits for `takeover_seconds`.
