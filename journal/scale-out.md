# From 3 to 24 machines

Figures and setup are in [docs/performance/scale.md](../docs/performance/scale.md). Up to 12 machines the rate grew
linearly. Raft heartbeats and 4,000 connections per process never showed in a profile. At 24 the ledger's leader, one
core, was the limit, and past that limit the cluster collapsed instead of levelling off.

| Run at 24 machines | Changes before it | Result |
|---|---|---|
| 1 | The ledger gets processes without shards. All shards together poll its feed 600 times a second, not 2,800. | Never settled. The ledger reached term 8, and shards resigned together because their feed was stale. |
| 2 | Stores learn sessions' owners in bulk; they had asked once per session and store, 96,000 calls in one burst. Updates pass a lane with 192 running and 4,096 queued. Small garbage collector generations. | Never settled, and 3 and 6 machines now collapsed too. |
| 3 | The lane has 1,536 running and refuses nothing in practice. Renewals are relayed in batches. The collector is as before. | 26 million records/s in a closed loop; 35 million/s offered were served. |
| 4 | 50,000 records per update instead of 10,000, and [bounded renewals](scale-reconnection.md). | 67 million records/s. |

Each run took five minutes on 40 machines, so changes went in together and I cannot give each one's own gain. The first
two were made before run 1, because the ledger's process already used 0.96 cores on 12 machines against a mean of 0.62.

**The narrow lane was my mistake.** An update needs several iterations of the loop, which took 0.4 s each, so a window of
192 allowed a few hundred updates a second. The rest were refused and sent again, and the profile showed the leader doing
little but receiving and refusing. A window must cover the rate times the latency at its worst, not its best.

**What limits it now** is about 2,000 to 2,700 updates/s. In the leader's profile a third of the event loop's samples
are in sending replies, and the SQLite checkpoint thread is active 40% as often as the loop. Next steps: every store lists
every update, which grows with stores times updates; checkpoint rows could be written in fewer statements; and then
several ledger groups. Real clients, at one update per 30 s, send 133 a second.
