# K19: `status` missed a lagging replica, and no spare replaced a failed disk

Found by a model that followed up earlier leads. `status` was healthy with a replica at 23 of 774 entries, so restarting another server stopped the shard for 35 s.
And a server whose file system had aborted kept its replicas for ever, although a spare was there.

**Causes.** `status` and `/readyz` looked only at a replica's role. The topology controller counted any answer as a sign of life.

**Fix.** A leader reports the peers that lack what it committed 3 s ago, and a restarted replica reports that it lacks what was committed while it was down.
`status` says "Catching up" for both, and `/readyz` for the second. Comparing the indexes in one poll would have reported every loaded follower.
Each process already probes its disk with a sync. If that fails with an I/O error or a read-only file system, the controller treats the process as silent, and so also gives it no data until the probe succeeds.
A replica's own errors would not do: they end when the replicas have moved. A full disk moves nothing, since its data would fill the others.

**Tests.** The last two of `tests/simulation/test_disk_errors.py`, and the last of `tests/raft/test_slow_disks.py`.

**Cost.** `status` reports a problem while a follower is over 3 s behind for any reason. A leader needs 3 s after its election to know that.
