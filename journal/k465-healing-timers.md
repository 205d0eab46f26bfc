# K465: a read-only operator could set the healing timers

**Found by** a model testing access. One status request made the ledger move a paused server's data after 6 s instead of 300 s.

**Cause.** `GetProcessStatus` carries the leader's timers, and was applied whoever sent it.

**Fix.** The field is ignored unless the peer is a node.

**Tests.** `tests/node/test_failure_timers.py` tries every role.

**Cost.** None.
