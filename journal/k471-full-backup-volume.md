# K471, K475: a full, absent or silent destination of a backup

Models testing backups and reviewing the assumptions about libraries found these.

| Symptom | Cause | Fix |
|---|---|---|
| After one killed backup, all later ones failed with ENOSPC. | Only a successful backup deleted unused objects. | A backup that finds the volume full writes a tombstone for its number, deletes that number's objects, and starts again once. |
| `prune` failed on a full volume. | A tombstone needed a new file. | After ENOSPC the file is truncated to a tombstone's size, which alone identifies one. |
| A volume's outage ended the schedule. | Every `InputError` was final. | One that an `OSError` caused is final only in the first attempt. |
| A silent bucket blocked a backup for 3 minutes per request. | obstore's retries; each unreadable object also counted as damaged, so the next was tried. | Retries end after 45 s, and a bucket's outage ends the command. |
| A hung mount blocked a backup for ever. | No timeout ends a system call. | Each call runs in a daemon thread, which is abandoned after a minute without progress. |
| A lost reply read as a conflict. | The repeated conditional write found its own file. | A file with the same bytes is a success. |
| `backup` and `init` needed a listable parent. | They synced it without having changed it. | They sync it only after creating the directory. |
| K544: on a full volume, `prune` destroyed the restore points of a hard-linked copy. | The truncation above changed the shared inode. | A file with another link is refused; truncating it would free nothing that the copy does not need. |
| K545: a schedule began again at restore point 1 below the mount point of an unmounted volume. | Every attempt created the directories. | Only the first backup to a location creates them, or one with `--new-backup`. The directory's list of locations tells a new process, as from cron; a named operator's list is beside the file. A run's first backup cannot be told from correct use. |
| A kill could leave an empty tombstone, which read as a damaged restore point. | On a full volume it was created, and then extended. | It is extended under a temporary name. A file system without hard links still has such a window for every restore point; the error says to move the file away. |
| A process that was paused for a minute reported a hung volume. | The timeout expired before the thread could run. | The thread gets 10 more seconds after the timeout. |
| After a 403, a backup omitted the previous restore point's exclusions, which a rolled-back cluster lacks. | Every read error counted as damage. | The backup fails unless the file is missing or its content is wrong. |

**Rejected.** Deleting the leftovers at every start would cancel a running backup, so overlapping cron jobs would never finish one.
Deleting them without a tombstone races with a backup that has just checked its objects.

**Cost.** For a directory, a thread per call and a sync per 4 MiB written. Each failed attempt leaves its blocked threads until the volume returns.

The tests are in `tests/cluster/test_backup_repository.py`, and `test_new_command_starts_no_second_backup_where_one_has_disappeared` in `test_replaced_runs.py`.
