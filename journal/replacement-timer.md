# The re-replication timer survives elections

**Problem.** After a site's loss, one more failure stops the cluster until the dead processes are replaced, which should begin after 300 s. In one run it had not begun after 345 s.
The ledger's leader kept the timers in memory and cleared them when it lost the leadership, so elections less than 300 s apart postponed the repair without limit.

| Option | Verdict |
|---|---|
| Commit the start time to the ledger | It needs a new command, and so does not work before an upgrade is finalized. Ledger time also stands still without sessions. |
| Every voter polls and keeps its own timers | Five times the polls. A voter that was cut off from a process would replace it as soon as it leads. |
| The leader's poll carries the timers | Chosen. It is one optional field of a request that every registry already gets each second while a process has failed. A restarted voter has them again at the next poll. |

The timers are durations, so no clocks are compared. They run on for at most 15 s after a poll: a process may have recovered while nobody looked, and the end of a long outage must not replace every machine that boots last.
They restart only if a leader of release 0.4.0 takes over, or one that has started since the last poll.

`bodega status` shows the remaining time for each failed process that has a spare. The tests are in tests/simulation/test_replacement_timer.py.
