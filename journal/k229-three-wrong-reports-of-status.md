# K229: three wrong reports of `status`

**Found by** models testing the operator's tools and restores, once each.

| Symptom | Cause | Fix | Test in `tests/cluster/` |
|---|---|---|---|
| A restored server was listed among those that "started empty". | Its peers remember its earlier empty start, and `status` joined all reports. | A replica's report about itself takes precedence. | `test_diagnosis.py` |
| A gateway whose `data/` was deleted stayed "down". So did an aggregator. | Measuring the free space raised `FileNotFoundError`. | These two roles, which have no state, measure the nearest directory that exists. | `test_deleted_data_directory.py` |
| After all machines were restored to before a `node add`, both commands that `status` names refused. | On several machines, `up` replaced a lost topology only if a node had been removed. `force-recovery` had no voter to waive. | `up` asks the cluster whether the topology is lost, and `status` names `force-recovery` only for what remains. | `test_restores.py` |

**Cost.** On several machines whose topology has changed, `up` polls once before it refuses.
