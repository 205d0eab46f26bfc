# K655: a copy beside a schedule can lack an intact restore point

**Found by** a model reading the manual.

**Cause.** If a backup with `--keep 1` finishes between the copies of `objects/` and `restore-points/`, the new restore point lacks its objects, and the old one is pruned. The opposite order loses the old one's objects.

**Fix.** None: another tool's copy is not atomic. The manual now says to stop the schedule, and `bodega backups verify` reports the damage.

**Failed attempt.** Keeping at least two restore points breaks `--keep 1`, and four other test cases of pruning failed. No fixed count suffices, since a copy can outlast any number of backups. The attempt was taken back.

**Test.** An expected failure in `tests/cluster/test_backup_repository.py`.
