# K650: a restore copied invalid node settings

**Found by** a model reading the fix of [K617](k617-restore-of-serving-run-reverts-settings.md). A misspelled setting in a node's file reached the restored node through the backup or `--previous-run`.

**Cause.** Only the settings that a serving node reported were validated.

**Fix.** A restore ignores each invalid entry of the backup's node settings, with a warning. For an invalid file of `--previous-run` it uses the backup's settings, as for a serving node.

**Cost.** It then also ignores that file's valid edits since the last backup.

**Test.** `test_restore_ignores_an_invalid_node_setting_of_the_backup`.
