# K203: A server's hedged calls never got past the first follower

**Found by** running `test_events_keep_arriving_when_the_ledgers_leadership_returns` with other seeds. In one of twelve, a shard read the ledger's events over 1 s late.

**Cause.** While the leader was silent, a hedge went to the host after it. That follower redirected to the leader, so the next hedge went to the same follower.
The third replica, which could relay the poll, was asked only after the follower's election timeout.

**Fix.** Each hedge continues after the previous hedge's host. That test then passed with 30 of 30 seeds.

**Test.** `tests/transport/test_hedge_order.py`.

**Cost.** None known. Hedges are as frequent as before.
