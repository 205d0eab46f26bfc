# K476: four faults in uses of `restore`

Found by models testing backups and access control. No other fixes were tried, and no cost was measured.

| Symptom | Cause | Fix |
|---|---|---|
| A trial suspended a stopped cluster. | Only the path for serving clusters checked for a trial. | `Handover` checks it for both. |
| An unstarted restore was refused as `--previous-run`. | Its logs keep `is_installing` until the first start. | A replica is incomplete only if its snapshot is still in `incoming/`. |
| A read-only previous run failed the restore. | The ledger's revocations were merged into its members.toml. | `DirectoryView` merges them in memory, also for `init`. |
| `--revoke-operator operator` locked the directory out. | The name was not checked. | It is refused before anything changes. |

**Tests.** The first three of `tests/cluster/test_replaced_runs.py`.
