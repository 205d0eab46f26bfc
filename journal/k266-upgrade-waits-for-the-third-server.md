# K266: a correct upgrade waits for a server that is down

A model testing the fix of [K257](k257-started-backup-at-the-upgrade.md) upgraded two servers of three. One lagged, and 0.3.0 had once truncated its uncommitted tail. The ledger had no leader after 45 s in both runs; without that fix it had one.

**Cause.** `SegmentStore.accepted_indexes` keeps the positions of truncated frames, so the two logs do not confirm each other's lineage.

**Open.** Limiting those positions to the entries that the log still has passed the case once, and `tests/raft/test_adopted_forks.py`. It has had no further testing, and is not in this release.
K257's fix stays, since that bug lost data and this one only waits. `test_truncated_entries_do_not_count_as_accepted` is expected to fail.
