# K514: a fast member is underweighted beside time-limited ones

**Found by** a model testing the fix of [K424](k424-shares-after-a-short-task.md). Beside seven members that stopped each task after 128 records, a member with 82% of the work got 0.125 in five tasks. Release 0.5.0 gave it 0.125 once.

**Cause.** The rule distrusts reduced task sizes in a session's first two tasks, and a session remembers its concurrency for three more.

**Fix.** The raised estimate is no longer remembered. And what a session remembers counts for at most the other members' largest updates, or the tasks that run now. Shares therefore follow a recurring limit from the third task.

**Attempt that failed.** With only the largest updates as the bound, a session forgot a member that was still in its first task.

**A limit after a full task.** A model testing that fix let members finish one full task, and then stop each after 128 records. The fast member, with 91% of the work, got 0.25 for ever, because the ledger's limit is a member's largest update of the whole run.
A client now reports the larger of its last two updates if both were below half of `max_records`, and reports growth over those. Shares then follow by the sixth limited task. A client of 0.5.0 does not do that.

**What remains.** In the first two tasks, a limit cannot be told from a single stop. With `max_seconds`, the second task already reports its predicted size. Above 31 members the bound comes from a sample, and shares were up to 18% too small until the sixth task.

**Tests.** `test_shares_follow_recurring_time_limits_from_the_third_task` in `tests/ledger/test_shares_after_short_tasks.py`.
