# K446: a small first update was overweighted, and a restarted member underweighted

**Found by** a model testing the weights. An update of 32 records beside three tasks of 4,096 got 0.077 instead of 0.0026. A lone member that had restarted without its state directory got 0.5 for four updates.

**Cause.** Other tasks counted for at most four times the largest update, which was the small one. And a session remembered the task of its own killed predecessor.

**Fix.** While all recent tasks have reached their reports, a session's first update counts each other task for up to the default `max_records`, at 256 tokens per record or less. The [bound on remembered work](k514-shares-beside-time-limits.md) removes the killed task.

**A stopped first update** still got an equal share, even when the others had long passed its size. The leader knew that: since 0.5.0, each lease renewal has the records trained so far, for the dashboard.
Now a running task counts for at least those, up to its own report and to the size of the submitted task, or 4,096 records if that was stopped. A count is not remembered, so a false one lasts only while it is repeated.

**What remains, and why.** The first update gets an equal share if the others had trained no more than it at their last renewal, which is up to 6 s old by default.
Take four tasks that report 4,096 records, start together and train equally fast. One submits 32. In one run the others go on to 4,096, and its share should be 0.003. In another they also stop at 32, at a common deadline or `max_steps`, and it should be 0.25.
Until then the two runs have sent the same messages, and a share is final at acceptance. A stated cause of the stop would not separate them, since any cause may be one member's or everybody's.

**Cost.** Beside a far oversized report, a session's first update gets less: 0.024 instead of 0.2 for 100 records. A new leader lacks the counts until the next renewals.
With the [exact bound of K514](k514-shares-beside-time-limits.md), a decision among 4,000 members takes 0.8 to 0.9 instead of 0.1 ms for equal tasks, and 3.3 to 3.6 instead of 0.9 ms for three sizes (two runs against one).

**Tests.** `tests/ledger/test_shares_after_short_tasks.py`, and `test_stopped_first_update_gets_its_part_of_the_records_trained_so_far` in `tests/client/test_mean_runs.py`.
