# K116: A backlog of lease requests stopped the ledger's leader

Found during the work on an unreleased version, from which the fix and its test come.

**Cause.** All waiting openings and renewals went into the log entry of one tick. Above 4 MiB, Raft refused it with an error that stopped the replica.

**Fix.** The leader halves the tick's requests until they fit. The others keep their order and go into the next tick.

**Test.** `tests/ledger/test_lease_requests.py`.

**Cost.** Each tick is encoded twice.
