# K162: A delayed `OpenSession` counted as a lost lease

**Found by** a model reading the ledger, and reproduced on its state machine.

**Cause.** A repeat that arrived after the client had closed the session opened another, which nobody renewed.

**Fix.** From rule version 4, the ledger refuses the opening ids of each member's last 16 closed sessions. Those of expired sessions stay usable, because their client may still be waiting for its first reply.

**Tests.** The last two in `tests/ledger/test_late_requests.py`. **Cost.** Up to 16 integers per member in the live state.
