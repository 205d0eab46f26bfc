# K406: first copies left no room for second copies

Found by a model testing the stores, and by one testing histories.

**How it showed.** With short disks, or a member's quota of a few updates, many concurrent uploads stopped for good without a fault.

**Cause.** A replica had the same limits as a first copy. Each store filled up with first copies of different updates. None had a
quorum, so none was accepted, aggregated or deleted.

**Fix.** A replica may exceed the member's quota by one update, and may use the disk down to `SpaceLimits.repair_bytes`, which is at
least one update below the limit of first copies. With a quorum of two, whatever takes that reserve completes an update.

With a quorum of three, every reserve may hold an update that lacks its third copy. So a store that refuses replicas withdraws the
updates in the way, once they have not changed for 10 s and none is accepted. A withdrawal changes the store's incarnation, which
voids its receipts, and the file stays until the ledger has confirmed that it does not need it.

**Failed attempts.** None was built. Exempting replicas from the quota would let a member's partial replicas fill a disk.

**Cost.** One more update per member and store. Withdrawn updates are uploaded again. A stalled partial copy is not withdrawn, and
keeps its room until `store.partial_timeout_seconds`.

**Tests.** `tests/store/test_replica_admission.py`.
