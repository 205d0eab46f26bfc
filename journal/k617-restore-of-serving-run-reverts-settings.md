# K617: a restore of a serving run reverted edited settings

Found by a model testing the fixes of restores.

**Symptom.** Without `--previous-run`, the restored nodes had the settings of the last backup, without a warning.

**Cause.** The nodes were asked only through that directory.

**Fix.** The restore also asks them through its own connection to the serving run.

**Cost.** None.

**Tests.** `test_restore_keeps_the_settings_that_were_edited_in_node_toml`. It had expected the saved settings here, and now expects them for a run that cannot be read.
