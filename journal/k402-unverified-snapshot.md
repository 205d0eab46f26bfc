# K402: a damaged snapshot replaced intact state

**Found by** a model testing the servers. One bit flipped in a segment of the ledger's leader. A returning follower installed the snapshot,
acknowledged entries, found the damage and moved its log aside. So did the leader, and the override kept 503 of 1,238 updates.
A flipped bit in the leader's manifest row stopped each receiver, and the leader never found it.

**Cause.** The receiver verified a snapshot only after the swap. The scrub, the audit and the export used the manifest and the live state
in memory, and never read their rows.

**Fix.** The receiver calls `StateMachine.verify_snapshot` on `incoming/` first. Damage there ends only the transfer, which is repeated after
`raft.retry_seconds`. The scrub, the audit and the export also verify the rows of the manifest, the live state and the rejections.
A shard's receiver checks nothing more than each chunk, because its sender verifies every file during the export.

**Cost.** The ledger's receiver takes no entries until it has verified the snapshot, and it reads the SQLite file once more.

**Tests.** `tests/ledger/test_snapshot_verification.py`, and the damaged export in `tests/raft/test_snapshots.py`.
