# K181: Starved registries lost leaderships to each other

Seen in the second run of [K86](k86-mass-join-on-one-core.md), after the join. Each registry had about a third of a core. Some 30 groups at a time changed leader every 10 to 20 s, and submissions took up to 94 s.
It ended by itself, and no lease was lost.

**Cause.** A new leader loaded the claimed and recent tags of all its shards at once. Each load adds a slice of work to every iteration of the event loop, and threads that compete with the loop for the core.
The process then sent no heartbeat for seconds, and the next one had to load the same shards and more.

**Fix.** A process loads at most 2 million tags at once, or one larger shard alone. An earlier attempt, a lock that admitted one shard at a time, made the last of many small shards serve after 10 s instead of 1.

**Reproduction.** Three idle servers with 67 shards, on a build that starts each replica with 3.3 million unflushed tags. Each server shared one core with four busy loops, and two registries were paused for 3 s.

| | Elections in the next minute | Longest stall of an event loop, besides the pause | Elections during the start, also in similar runs |
|---|---|---|---|
| Before (one run) | 260 | 18.6 s | 147 to 810 |
| After (two runs) | 44; half of them were returns to the preferred leader | 2.8 s | 112 or 113 |

In two starts without the fix, a registry grew beyond 40 GB and was killed. Pausing only one registry caused no storm in a settled cluster. The benchmark of K86 was not repeated.

**Test.** `tests/shard/test_leader_loads.py` checks the bound. The simulator charges no CPU time for a load, so it cannot show the storm.

**Cost.** Large shards of one process no longer load in parallel on spare cores, and a small shard may wait for a large one.
