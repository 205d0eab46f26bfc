# K514: a fast member is underweighted beside time-limited ones

**Found by** a model testing the fix of [K424](k424-shares-after-a-short-task.md). Beside seven members that stopped each task after 128 records, a member with 82% of the work got 0.125 in five tasks. Release 0.5.0 gave it 0.125 once.

**Cause.** The rule distrusts reduced task sizes in a session's first two tasks, and a session remembers its concurrency for three more.

**Open.** The fix stays, since K424 gave one member nearly a whole round after an ordinary stop. Not remembering the raised estimate is untried. The ledger cannot tell a stop from a time limit; a client that reported which it was could settle both bugs.

**Tests.** An expected failure in `tests/ledger/test_shares_after_short_tasks.py`.
