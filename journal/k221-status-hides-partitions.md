# K221: `status` printed "healthy" while a partition blocked every upload

**Found by** a model testing the operator's tools. The operator reached every machine, but the stores were cut off from the gateway, or from the registries. An idle server that was cut off from both peers was not reported either.

**Cause.** Of the links between processes, `status` knew only whether a gateway reaches the leaders.

**Fix.** Each process reports the peers that have failed all of its pings for 10 s. `status` names such a link if the peer answers the operator and has run for 10 s, so a stopped or just restarted process is no partition.
It also names the stores that have refused uploads for 10 s without contact to the ledger's leader. If too few stores remain, as in [K219](k219-leader-without-store-quorum.md), or no gateway reaches a store, the cluster is "not serving".

**Limits.** A process pings only a peer that owes it an answer, so a link that carries no call is not checked. That includes a link that only a shard's Raft messages use; under load its replica is reported as catching up.

**Tests.** `tests/simulation/test_partition_reports.py` and `tests/cluster/test_diagnosis.py`.

**Cost.** Two optional fields in `ProcessStatus`, and one metric. `status` asks again for 5 s before it reports a partition.
