# K163: Distinct model polls cost the leader quadratic time

**Found by** a model reading the ledger, and reproduced in the simulator.

**Cause.** Each `GetModelVersion` poll woke the aggregators' `ListUpdates`, which scanned all awaited update numbers. Polls for updates that were not accepted yet never ended that wait.

**Fix.** Only a poll for an accepted update wakes them.

The [version schedule](version-cadence.md) has since replaced the scan with one number, so its test is gone too. **Cost.** None known.
