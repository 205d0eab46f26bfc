# K640: a run whose node volumes are unmounted is not suspended

**Found by** a model testing restores. With `--previous-run`, `--trust-backup-members` and empty mount points, the restore warns that exclusions can be lost, but not that the old run is unsuspended. Once the volumes returned, that run confirmed 10 exclusions that the restored run lacks.

**Cause.** Without a node directory, `suspend_directory` writes no marker, records no problem and skips the suspension that `bodega up` would deliver.

**Fix.** None has been tried. It could report the problem, and save the suspension in the cluster directory.

**Test.** The expected failure `test_run_with_unmounted_node_volumes_is_suspended_once_they_return`.
