# K163: Distinct model polls cost the leader quadratic time

**Found by** a model reading the ledger, and reproduced in the simulator.

**Cause.** Each `GetModelVersion` poll woke the aggregators' `ListUpdates`, which scanned all awaited update numbers. Polls for updates that were not accepted yet never ended that wait.

**Fix.** Only a poll for an accepted update wakes them.

**Test.** `tests/ledger/test_model_polls.py`. **Cost.** None known.
