# K580: a backup that was killed before it pruned blocked all later ones

Found by a model testing the operator's commands.

**Symptom.** On a volume with room for two restore points, `--keep 1` left two, and every later backup failed with ENOSPC.

**Cause.** `--keep` applied only after a success.

**Fix.** A backup that finds the volume full applies `--keep` before it starts again. Like `backups prune`, it first verifies the newest restore point.

**Cost.** On a full volume, a lowered `--keep` takes effect even if that backup then fails.

**Tests.** `test_full_volume_is_pruned_after_a_backup_was_killed_before_pruning`.
