# K411: many excluding members delayed the start

Found by a model testing the servers under stress.

**How it showed.** Once 4,000 members had excluded records, the cluster did not start in time.

**Cause.** To count the distinct registered tags, the load of each member looked its tags up in every other member's set.

**Fix.** The load counts them once, in one temporary set. The count is the same.

**Failed attempts.** None. **Cost.** That set's memory during the load.

**Tests.** `tests/shard/test_exclusion_load.py`.

**Limit.** Reporting a member's tags still looks them up in every other member's set. The reproduction, with 4,000 excluding members, passed in one run on 16 shared cores.
An earlier attempt on four overloaded cores did not finish.
