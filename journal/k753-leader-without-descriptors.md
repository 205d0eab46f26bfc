# K753: a ledger leader without file descriptors keeps leading

**Found by** a model reading the ledger. After its descriptor limit was lowered to 3, a leader kept leading, and `ListUpdates` of sealed updates failed until the limit was raised. A member still trained. `status` listed the process as not responding, because it accepted no connection.

**Cause.** Each read of a [segment](ledger-segments.md) opens its file. The log and the connections are open already, so replication continues. The disk probe gets `EMFILE`, and reports no defect for it.

**Fix.** While the probe fails with `EMFILE` or `ENFILE`, a registry or store reports the defect of a slow disk, which transfers the leadership. A new kind of defect would have needed a cluster version.

**Test.** `test_sealed_updates_are_listed_while_one_replica_lacks_descriptors`.
