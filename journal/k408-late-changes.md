# K408: a late request overrode a later command

**Found by** a model testing the runbooks. The operator's machine lost its network as `bodega pause` sent its request. The command succeeded on a new connection, and so did `bodega resume`.
The kernel then retransmitted the first request, and the run paused again. A schedule and settings reverted in the same way.

**Cause.** The leader committed whatever arrived.

**Fix.** A command first reads the ledger's log index, and sends it with its change. The leader refuses the change if that value has been set since, or if the index is from before its term; a command that still runs then reads again.
The leader remembers its recent answers, so a repeat is no conflict. This covers the pause, the schedule, settings, norm limits, exclusion quotas and suspensions, and `operator revoke`, and needs no new log entry.
`SetDrained` carries a sequence number from the process's status. `ForceRecovery` sets nothing that a later command could change. The simulator no longer waits for reordered requests before it resumes.

**Rejected.** The change log's numbers do not advance for a repeated change, so a resume of a running run would not have fenced a lost pause.

The first version compared with the end of the log, which can be a membership entry that no caller sees. A model reading it predicted that an idle ledger would then refuse every change; a unit test confirmed that. It now compares the indexes of commands.

**Cost.** Two more round trips per change. A leader of 0.5.0 ignores the index, and commands of 0.5.0 send none.

**Tests.** `tests/ledger/test_change_order.py`.
