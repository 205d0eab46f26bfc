# K224: a process that was cut off from the ledger's leader missed revocations

**Found by** a model testing the operator's tools, on a key node. `status` reported it.

**Cause.** Every process read the control state only from the leader itself.

**Fix.** While a ledger replica has failed for it, a process asks the other voters every 3 s to relay the request. Key services and gateways may now use the relay, so the follower checks their role against the inner request.

**Test.** `tests/simulation/test_relayed_revocations.py`. **Cost.** While a ledger replica is down, one small call per process and other voter every 3 s.
