# K617: a restore of a serving run reverted edited settings

Found by a model testing the fixes of restores.

**Symptom.** Without `--previous-run`, the restored nodes had the settings of the last backup, without a warning.

**Cause.** The nodes were asked only through that directory.

**Fix.** The restore also asks them through its own connection to the serving run.

**Regression.** A model testing that fix found that it copied a misspelled setting which no process had read yet, so the restored cluster did not start. If a serving node reports a file with an invalid setting, the restore now warns and uses the backup's settings for that file. [K650](k650-invalid-node-settings-are-restored.md) covers the other sources.

**Cost.** None.

**Tests.** `test_restore_keeps_the_settings_that_were_edited_in_node_toml`. It had expected the saved settings here, and now expects them for a run that cannot be read. `test_restore_keeps_the_saved_settings_of_a_serving_node_with_invalid_ones` covers the regression.
