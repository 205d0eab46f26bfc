# A stop discarded a slow upload that had failed once

**Found by** a model that tested the suspicion that a busy ledger counts as an outage after a stop.

**That suspicion did not hold** in the simulator, at the default lease. A stopped command got its verdict with syncs of 1 s on every registry, and with a verdict that was held for 4, 12 or 45 s.
It gave up with syncs of 3 s or callbacks of 20 ms, but then the stores and gateways did not reach the ledger either, and with 3 s the lease could not be renewed.
Stores that keep refusing the update, as behind a lagging aggregator, do count as an outage: such a wait has no progress.

**Symptom.** One refusal of an upload, followed by a slow but steady transfer, made a stopped `bodega train` exit without its task. The test has a lease of 300 s.

**Cause.** The upload's error stayed the router's `last_error` until a call to a leader succeeded. After a stop that is the next renewal, a fifth of a lease later, and the command waits for about 7 s.

**Fix.** An upload clears its own error when it reaches a new offset. The error is also ignored while a long frame of the retry is moving.

**Test.** `tests/client/test_outage_reports.py`.

**K744.** A model testing the client still lost the update at 1 Mbit/s after one server's crash. The retry of a large blob starts with a query for its offset, whose success made the router forget which error was the transfer's.
The router now keeps the last failed transfer call's error and time, whatever succeeds later. The test has a case with that query.
