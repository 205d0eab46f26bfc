# K116: A backlog of lease requests stopped the ledger's leader

Found during the work on an unreleased version, from which the split of a tick comes. A model testing the core reproduced it with 4,000 sessions and hung syncs on both followers:
the leader's memory grew by 13 MiB/s, and then its replica stopped.

**Cause.** All waiting openings and renewals went into the log entry of one tick. Above 4 MiB, Raft refused it with an error that stopped the replica.
While nothing committed, each repeated renewal joined them.

**Fix.** The leader halves the tick's requests until they fit. The others keep their order and go into the next tick.
At most four requests per session wait for a tick; the oldest is refused as retryable.

**Test.** `tests/ledger/test_lease_requests.py`.

**Cost.** Each tick is encoded twice.
