# K459: a retired setting made every backup unrestorable

Found by a model testing upgrades.

**Symptom.** A run of release 0.4.0 had `index.prefetch_memory_fraction`. After the upgrade its backups verified, but `restore` and `init --previous-run` refused the key as unknown.

**Cause.** Servers ignore retired settings, but both commands validated the stored settings as if the operator had just written them.

**Fix.** Both drop retired names and sections with `remove_retired_settings`, which the servers use too. This happens when the backup is read, so existing backups restore. No other fix was tried.

**Cost.** None was measured. A retired name in a `--machines` file is still refused, and `backups verify` does not validate settings.

**Test.** `tests/cluster/test_retired_settings.py`.
