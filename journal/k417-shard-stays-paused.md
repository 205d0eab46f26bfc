# K417: a shard stayed paused after `resume`

Found by a model testing histories.

**How it showed.** A shard's leader that reached no replica of the ledger went on refusing claims.

**Cause.** Only the ledger's own replicas relayed the control state.

**Fix.** A process that reaches none of them asks other registries, which forward the request to the ledger's leader.

**Failed attempts.** The first fix asked other registries only if every voter had failed. A model testing histories cut off a machine with a voter: that voter answered, knew no leader, and 78 of 400 records stayed untrained. Now a failed majority is enough. **Cost.** While the ledger is unreachable, each process makes up to four more calls per poll.

**Tests.** `tests/node/test_control_relay.py`.
