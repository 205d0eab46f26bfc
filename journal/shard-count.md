# The default shard count, and its upper limit

**Problem.** The shard count is fixed for a run, and by default it equals the registry processes. After a cluster grew from three servers to six, three of them led nothing, and
nothing said so. In the other direction, `init` accepted 1,200 shards on three processes, which never served.

## Four times as many shards by default: not adopted

The condition was that a small run pays under 10%. `bodega bench --scenario crowd --sessions 50 --duration 3 --records 20000`, with three registry processes on three cores of a busy host, two runs each:

| Shards | Server cores while training | While idle | Server CPU-s per million records, with a member joining | Claims/s |
|---|---|---|---|---|
| 3 | 0.194, 0.197 | 0.070, 0.053 | 79, 87 | 6.4, 6.3 |
| 12 | 0.198, 0.181 | 0.077, 0.080 | 100, 90 | 8.8, 8.7 |

Training alone costs the same, but the main figure is 14% higher on average, with 38% more claims, since each goes to one shard. Two noisy runs cannot place that on either side of 10% with confidence, so the default stays.
A takeover has the same fixed cost per shard ([notices to holders](notices-to-holders.md#what-remains-is-the-claims)). Claims that span the shards of one process would remove both, and the default should be measured again then.

Instead, `node add` says how many registry processes will lead no shard.

## The limit

Three registry processes, which shared four cores with the other nine:

| Shards, and so replicas per process | `bodega up` | Memory per process |
|---|---|---|
| 256 | 11 s | 0.3 GB |
| 512 | 19 s | 0.7 GB |
| 1,200 | Not serving after 70 s | 1.4 GB |

In a profile of the last, the event loop was never idle. It spent 40% of its time in `MemoryBudget.divide_memory`, which visits every replica at each change of a leader, and a third on Raft messages.
The likely cycle is that late heartbeats cause elections, whose work delays the heartbeats further. The capacity plan has about 20 replicas per process at most, so `init` refuses more than 512 instead of making this faster.
