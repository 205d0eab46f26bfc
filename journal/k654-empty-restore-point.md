# K654: a kill can leave an empty restore point on a volume without hard links

**Found by** a model reading the fix of [K471](k471-full-backup-volume.md). Later backups fail, with an error that says to move that file away.

**Cause.** Without `link`, an empty file reserves the name until the rename.

**Fix.** None has been tried. An empty file may also be a damaged restore point, or a concurrent backup's reservation.

**Test.** An expected failure in `tests/cluster/test_backup_repository.py`, which injects the failure of `link` and the exit.
