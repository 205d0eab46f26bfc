# K181: Starved registries lose leaderships to each other (open)

Seen in the second run of [K86](k86-mass-join-on-one-core.md), after the join. Each registry had about a third of a core. Some 30 groups at a time changed leader every 10 to 20 s, and submissions took up to 94 s.
It ended by itself, and no lease was lost.

**Cause, from the logs only.** Each new leader loaded up to 2.5 million recent tags per shard, for 30 shards at once. It then answered nothing for seconds, and lost them all.

**Attempt.** A lock that lets one shard load at a time. A three-minute reproduction on one core had only thousands of tags per shard and showed no such storm, with or without the lock.
With it, the last shards served after 10 s instead of 1, so it was taken back.
