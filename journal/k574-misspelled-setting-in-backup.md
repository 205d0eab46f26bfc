# K574: a misspelled setting made every restore point unrestorable

Found by a model testing the operator's commands.

**Symptom.** After an edit of `[plan.settings]`, each backup verified, and each restore failed with `unknown keys`.

**Cause.** A restore validated the newest restore point's copy of the table, which nobody can edit.

**Fix.** It ignores each invalid entry with a warning. Refusing the backup instead would cost restore points, and would not help those that exist.

**Cost.** None.

**Tests.** `test_restore_ignores_only_the_invalid_settings_of_cluster_toml`.
