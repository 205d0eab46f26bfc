# The registries' cost per update

**Problem.** The registries took 2.0 CPU-ms per million parameters in `bodega bench --scenario model`, half of the goal for all servers.

**Wrong guess.** The weight rule copies its state for each decision, and the outlier rule takes a median over all members, so these looked like the cause.
But the whole acceptance handler has 1% of the registries' py-spy samples with 4,000 sessions, and 3.5% with 64 sessions at 110 updates/s. They were left alone.

**What it is.** Six registry processes, on four cores that they shared with the members:

| Load | Cores |
|---|---|
| 64 sessions, almost no updates | 0.11 |
| 4,000 sessions, 8 updates/s of 12 million parameters | 0.18 |
| 64 sessions, 110 updates/s of 1,000 parameters | 1.03 |

So there is a constant cost, and about 8 ms per task, mostly the messages and thread hand-overs of Raft commits that carry one entry each: claims, the task's report and its acceptance.
Neither depends on the model's size. The figure per parameter is therefore high for a small model or a low rate. The second row has about the target's sessions and updates per second, though far fewer claims.
At the target's 1.1 billion parameters/s, its 0.18 cores would be 0.17 CPU-ms per million.

| Option | Result |
|---|---|
| **Hold task reports until the next tick or acceptance** | Chosen. At 55 updates/s with 300 sessions, alternating: 11.9, 13.3 and 11.1 ms per update before; 10.8, 9.9 and 9.7 after. The stores were 0-12% cheaper in the later runs too, so part of that is noise. |
| Hold acceptances or read barriers too | Not built: a trainer waits for both. |
| Fewer heartbeats | Not built: failures would be detected later. |

A report is held for at most 0.1 s, and only while 256 tasks or more are running. The next update's share can miss the held tasks, each of which changes it by about 0.4% or less if tasks are of similar size.
