# K570: one failed data disk kept `up` from starting the cluster

**Found by** a model testing earlier fixes. With one of four `data/` volumes giving `EIO`, `up --detach` stopped the three intact servers. With a read-only one, it timed out while the cluster served, and delivered neither revocations nor quotas.

**Cause.** The launcher ended the start when any process exited, and waited until every process had caught up.

**Fix.** The launcher syncs each local data directory and checks that it is writable. A process whose directory fails is still started, but it is not awaited and its exit stops nothing. If some group has no majority without those processes, the start fails at once, as before.

[K630](k630-hung-disk-blocks-up.md) and [K632](k632-up-without-a-key-service.md) narrowed this.

**Rejected.** A process that ignores the failed sync of its directories could confirm data whose directory is not durable.

**What remains.** After `up --detach`, nothing restarts such a process. Run `up` again when the disk works. A run's first start needs every voter, so it now times out with the warning, where it failed at once.

**Tests.** `tests/cluster/test_unreadable_node.py`.
