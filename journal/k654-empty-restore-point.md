# K654: a kill can leave an empty restore point on a volume without hard links

**Found by** a model reading the fix of [K471](k471-full-backup-volume.md). Later backups fail, with an error that says to move that file away.

**Cause.** Without `link`, an empty file reserves the name until the rename.

**Failed attempt.** Treating an empty file as a tombstone passes the test. But a restore point that damage has truncated then disappears without an error, and the next pruning deletes its objects, including its exclusions. An empty file may also be a concurrent backup's reservation. The attempt was taken back.

**Test.** An expected failure in `tests/cluster/test_backup_repository.py`, which injects the failure of `link` and the exit.
