# K110: The dashboard showed false figures

Found by a model testing the dashboard in a browser.

| Symptom | Cause | Fix |
|---|---|---|
| 762 records/s for 10, after a fast member had left | A fallback to the run's total, which keeps departed members' updates | The fallback is removed. |
| 250 records/s for 400 | A member without an update counted as idle | It counts as unmeasured, and the rate is unknown while over a tenth of the live members are. |
| "About 0 of 1,959" taken over, after a restart | The last figure was kept when the shards lost their samples | It is shown as unknown, with the earlier figure. |
| A lagging replica's total, also in `status` | One replica's answer sufficed | A count needs answers from a majority. |
| "Start a new run" during `bodega down` | Silent stores counted as lost | That advice needs an answer from every store. |
| "lodz" did not find Łódź | Ł has no Unicode decomposition | The browser's collator gives the base letter. |

**Tests.** tests/cluster/test_forecast.py, test_dashboard.py and test_status.py.

**Cost.** With thousands of members the rate is unknown for two tasks' time, where the fallback needed a minute. It stays unknown while over a tenth of the live members never submit. [A later change](dashboard-time-left.md) shows the rate of the measured members, and counts the others.
