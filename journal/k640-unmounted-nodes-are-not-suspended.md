# K640: a run whose node volumes are unmounted is not suspended

**Found by** a model testing restores. With `--previous-run`, `--trust-backup-members` and empty mount points, the restore warns that exclusions can be lost, but not that the old run is unsuspended. Once the volumes returned, that run confirmed 10 exclusions that the restored run lacks.

**Cause.** Without a node directory, `suspend_directory` writes no marker, records no problem and skips the suspension that `bodega up` would deliver.

**Fix.** Every stopped run gets the suspension in its cluster directory, and a warning names the nodes without a directory. Such a node cannot be marked, so the run can accept exclusions until `bodega up` has finished, or if its nodes are started in another way.

**Cost.** The warning also appears for a node whose disk is lost.

**Test.** `test_run_with_unmounted_node_volumes_is_suspended_once_they_return`.
