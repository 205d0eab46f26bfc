# When a model version is due

**Problem.** The aggregator chose the next version's time from five estimates: a minimum interval, the flow of updates, its last write time, the ratio of bytes, and a tenth of a round.
Its long poll ended after 30 s, and a version held at most 8 GiB. So staleness followed the servers' speed. With 16 members on four cores, a version held 8.5 updates, which is two
versions per task duration. With 4,000 sessions it held 30 to 80, where 250 would do. In a small experiment, 16 versions per task duration added 0.001 to the held-out loss, 4 added 0.008, and one 0.04.

| Rule | Verdict |
|---|---|
| A timer of a sixteenth of the measured task duration | Members that start together end together, and a whole round lands in one version. |
| The pending shares reach a sixteenth | Follows bursts, but the last updates of a run never reach it. |
| **The pending updates reach a sixteenth of the running tasks** | Chosen. By Little's law that is the same rate, and the threshold falls as the run ends. |

The ledger has that count, so it decides. From ten tasks up a version waits for two updates: with 16 members, that is the same mean staleness of 1/32 of a round as with 4,000.
A limit of 120 s covers idle sessions of a `sum` run and tasks of many hours. `sum` runs keep a minimum interval, since their weights do not depend on staleness.

**Limits.** A store's quota, backlog limit and free space are local, so no threshold in the ledger can agree with all of them, and a store that is full before the version is due would stall the run.
A store therefore reports each refusal, which makes the version due. The lag metric counts from when a version is due, or the target's 37 s of gathering would be reported as a fault.

**This step alone** (`bench --scenario model --duration 30`, four shared cores, alternating, with bulk connections and two-bit uploads in both):

| | Versions for about 400 updates | Server CPU-ms per million parameters |
|---|---|---|
| Before | 6, 5 | 12.7, 11.3 |
| After | 2, 2 | 12.1, 11.9 |

We expected the largest gain here, and measured none above the noise: on saturated cores the old heuristics had already made versions rare. With 16 members the rule publishes four times as often
as they did. That is for the model's quality. [Checkpoints](model-checkpoints.md) make those versions cheaper.
