# K473: after a lift, a client of 0.4.0 finished without the lifted records

**Found by** a model testing exclusions. Only the manual said so; the command reported plain success.

**Cause.** That release knows no excluded state. It is told that the record is done, and saves the answer.

**Fix.** No server can correct the saved answer, so `exclusions lift` names the members that may have to run again. Those are the members with a session of 0.4.0 or of an unknown release, and those that have left, since the ledger keeps a release only during a session. A run that refuses 0.4.0 prints nothing.

**Test.** `tests/cluster/test_lift_notice.py`.

**Cost.** The list can name members that have left with a later release.
