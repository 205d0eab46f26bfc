# K68: `refresh` moved credentials back to the previous run

A model following up earlier testers' leads found it: with one gateway left in the previous run, 6 of 20 refreshes rewrote current credentials for that run.

**Cause.** A gateway answered `DescribeRun` from its own configuration, even with its run stopped.

**Fix.** It answers only while it reaches its ledger's leader, and the member otherwise asks the next gateway. K77 covers the `train` commands that this gateway ended.

**Tests.** `tests/gateway/test_routes.py`. **Cost.** `enroll` and `refresh` need a ledger with a leader.
