# K234: `model export` blamed a serving ledger for a stalled aggregator

**Found by** a model checking histories under faults.

**Symptom.** Without an aggregator, the export failed with "ledger did not answer GetModelVersion within 50 s".

**Cause.** Each election restarts the long poll of 20 s. Three of them, 12 s apart, exceeded the call's timeout.

**Fix.** After the long poll's timeout, the export asks for the aggregation's state as after a reply. Only that call's timeout is reported as the ledger's.

**Test.** The last in `tests/client/test_aggregation_waits.py`.

**Cost.** An election also restarts `idle_seconds`, so such an export waits until one leader has lasted 20 s.
