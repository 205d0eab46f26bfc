# K487: later tasks trained records that had been excluded

**Found by** models testing exclusions. After a takeover, `bodega exclude` waited for 115 tasks of the holder, which trained half of the withdrawn records.

**Cause.** An exclusion blocks only new grants, and a member with a full hot queue sends nothing to the shards.

**Fix.** An excluding client that finds claimed records tells the ledger, whose leader puts the time into the directive of every lease and verdict. When it rises, a member asks the shards of its
held records (`HasExcludedClaims`) before its next task. If one says yes, the member closes its session after the running task, and the next session is answered EXCLUDED.
Nothing is replicated: the excluding client repeats its notice every 15 s, which covers a change of leader.

A model reading that fix suspected that one dead shard delays the notice, which was sent only once all had answered. In the simulator the holder then trained all of the excluded records.
Now a task of its own sends a notice after each batch that finds claims. The quota check before the first exclusion still needs every shard.

**Rejected.** A field in the reply to a claim does not reach a member that claims nothing. Polling the shards would load runs without exclusions.

**Tests.** `tests/client/test_excluded_claims.py`.

**Cost.** While an exclusion waits, each member sends one request per held shard every 15 s, and an unreachable shard delays its next task by 3 s. A task that starts before the notice arrives can still train the records.
