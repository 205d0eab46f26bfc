# K266: a correct upgrade waits for a server that is down

A model testing the fix of [K257](k257-started-backup-at-the-upgrade.md) upgraded two servers of three. One lagged, and 0.3.0 had once truncated its uncommitted tail. The ledger had no leader after 45 s in both runs; without that fix it had one.

**Cause.** A log's summary kept the positions of truncated frames, so the two logs did not confirm each other's lineage.

**Fix.** The [explicit migration](migration-of-released-data.md) replaced those positions, so a migrated log restarts like any other.
