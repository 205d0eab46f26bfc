# K514: a fast member is underweighted beside time-limited ones

**Found by** a model testing the fix of [K424](k424-shares-after-a-short-task.md). Beside seven members that stopped each task after 128 records, a member with 82% of the work got 0.125 in five tasks. Release 0.5.0 gave it 0.125 once.

**Cause.** The rule distrusts reduced task sizes in a session's first two tasks, and a session remembers its concurrency for three more.

**Fix.** The raised estimate is no longer remembered. And what a session remembers counts for at most the other members' largest updates, or the tasks that run now. Shares therefore follow a recurring limit from the third task.

**Attempt that failed.** With only the largest updates as the bound, a session forgot a member that was still in its first task.

**A limit after a full task.** A model testing that fix let members finish one full task, and then stop each after 128 records. The fast member, with 91% of the work, got 0.25 for ever, because the ledger's limit is a member's largest update of the whole run.
A client now reports the larger of its last two updates if both were below half of `max_records`, and reports growth over those. Shares then follow by the sixth limited task. A client of 0.5.0 does not do that.

**Above 31 members,** shares were up to 18% too small until the sixth task, because the bound came from the 31 sampled members. It now sums the largest updates of all, which the ledger already had. The test's tolerance there fell from 25% to 1%.

**What remains, and why.**

- In the first two tasks, a limit cannot be told from a single stop. Until the fast member submits its second task, `test_fast_member_gets_its_share_in_its_second_task_beside_early_stops` and `test_full_tasks_get_equal_shares_after_one_short_task_in_the_same_sessions` give the ledger the same kind of history, and need shares of 0.82 and 0.125. Renewals do not help, since a task that has trained little may be slow. With `max_seconds`, the second task already reports its predicted size.
- After a full task, three more tasks pass. That is the rule that a share rises only after three tasks: a member that runs out of records also reports a small task, and the last members would otherwise pull the model toward their data. No attempt was made to tell the two apart.
- After a full task, a client of 0.5.0 keeps reporting `max_records`, and the ledger keeps no history of its updates but the largest. Storing more needs a cluster version.

**Tests.** `test_shares_follow_recurring_time_limits_from_the_third_task` in `tests/ledger/test_shares_after_short_tasks.py`.
