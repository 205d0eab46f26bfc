# K446: a small first update was overweighted, and a restarted member underweighted

**Found by** a model testing the weights. An update of 32 records beside three tasks of 4,096 got 0.077 instead of 0.0026. A lone member that had restarted without its state directory got 0.5 for four updates.

**Cause.** Other tasks counted for at most four times the largest update, which was the small one. And a session remembered the task of its own killed predecessor.

**Fix.** While all recent tasks have reached their reports, a session's first update counts each other task for up to the default `max_records`, at 256 tokens per record or less. The [bound on remembered work](k514-shares-beside-time-limits.md) removes the killed task.

**What remains.** A first update that was *stopped* early gets an equal share. The ledger then has the same inputs as when all members stop at a common deadline or at `max_steps`, where that share is right.

**Cost.** Beside a far oversized report, a session's first update gets less: 0.024 instead of 0.2 for 100 records.

**Tests.** `tests/ledger/test_shares_after_short_tasks.py`.
