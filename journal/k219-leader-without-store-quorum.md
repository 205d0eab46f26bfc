# K219: a leader with a majority but too few stores blocks updates

**Found by** a model testing the core. Five servers were in zones of two, two and one. The link between the large zones was cut, and the other server in the leader's zone was low on disk. No update was accepted in 50 s, and `status` exited with 0.

**Cause.** A store refuses blobs unless it reaches the ledger's leader directly. That left two stores, and three are needed. Nothing moves the leadership to the zone that reaches all.

**An attempt that failed.** Relaying the stores' calls through a follower, as for aggregators, ended this outage. But a store that loses packets then keeps taking uploads. In one of twelve seeds of that single fault, an update
waited 3.5 s, against at most 2.4 s without the relay, and the fault test failed. Relaying only after a store has refused for a while was not tried.

**Open.** `test_stores_that_reach_the_leader_only_through_a_follower_complete_a_quorum` is expected to fail.
