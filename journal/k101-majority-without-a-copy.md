# K101: three of five servers had no copy of the newest version

**Found by** a model following the testers' leads. With two of five servers cut off, the ledger served, but no task started.

**Cause.** A blob was confirmed with two copies and got its third after 10 s, while a ledger of five voters goes on without any two.

**Fix.** A quorum is three nodes if the ledger has five voters, and if the loss of two nodes or of any zone leaves three with a store
(`Topology.blob_quorum_size`). The store that receives a blob streams it to two peers at once. The ledger, the repair and the audit use the same rule.
Three of five servers are still a quorum, so uploads go on with a minority down. With fewer stores than that, three copies would stop uploads after a tolerated fault, so the quorum stays at two.

A shard has three replicas whatever the cluster's size, so one that has two on the minority's side still waits.

**Tests.** The three tests of five servers in `tests/simulation/test_partial_partitions.py`.

**Cost**, only with five or more servers, by arithmetic and not measured: the stores write 50% more, the traffic between them doubles, retained versions take 50% more space,
and an upload waits for the slowest of three syncs. With three of five stores down or full, uploads wait; two stores used to be enough.

The fix's tester stopped all uploads by losing a zone with three of five stores, where the registries had a third zone. The quorum is now three only if that many remain after any zone's loss that the ledger survives (tests/node/test_blob_quorum.py).
