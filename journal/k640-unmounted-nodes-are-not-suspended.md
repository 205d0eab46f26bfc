# K640: a run whose node volumes are unmounted is not suspended

**Found by** a model testing restores. With `--previous-run`, `--trust-backup-members` and empty mount points, the restore warns that exclusions can be lost, but not that the old run is unsuspended. Once the volumes returned, that run confirmed 10 exclusions that the restored run lacks.

**Cause.** Without a node directory, `suspend_directory` writes no marker, records no problem and skips the suspension that `bodega up` would deliver.

**Fix.** Every stopped run that still has the mount point of one node gets the suspension in its cluster directory, and a warning names the nodes without a directory. While that suspension is undelivered and no process runs, `bodega up` writes the markers before it starts the nodes.

**Remains.** Returned nodes that `bodega serve` starts have no marker, since the restore could write nothing that they read.
A model testing the fix found that a run with an empty `nodes` directory does not count as stopped (K760). The restore warns, but leaves no suspension for `bodega up`, and the new key nodes count from zero. No fix was tried.

**Cost.** The warning also appears for a node whose disk is lost.

**Test.** `test_run_with_unmounted_node_volumes_is_suspended_once_they_return` and `test_returned_nodes_are_suspended_from_their_start_until_a_resumption`. The rest is an expected failure in `tests/cluster/test_known_backup_bugs.py`.
