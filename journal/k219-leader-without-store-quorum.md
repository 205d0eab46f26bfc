# K219: a leader with a majority but too few stores blocks updates

**Found by** a model testing the core. Five servers were in zones of two, two and one. The link between the large zones was cut, and the other server in the leader's zone was low on disk. No update was accepted in 50 s, and `status` exited with 0.

**Cause.** A store refuses blobs unless it reaches the ledger's leader directly. That left two stores, and three are needed. Nothing moves the leadership to the zone that reaches all.

**An attempt that failed.** Relaying the stores' calls through a follower, as for aggregators, ended this outage. But a store that loses packets then keeps taking uploads. In one of twelve seeds of that single fault, an update
waited 3.5 s, against at most 2.4 s without the relay, and the fault test failed.

**Fix.** A store relays its two admission requests only once the leader has failed every ping for 10 s. A link that merely loses packets answers some ping in that time, so such a store goes on refusing.
The leader confirms the store's receipts from the echo of its challenge, as it already did for a store that it cannot call. A follower of 0.4.0 cannot decode these relayed requests, so this starts with cluster version 5.

**Cost.** In this fault no update is accepted for the first 10 s or more. A cut-off store then takes uploads even if the others would suffice. It cannot ask for the verdict, so an update that it receives first waits up to 0.5 s before the member asks.

**Tests.** In tests/simulation/test_partial_partitions.py, in the deterministic simulator only. The fault test that the first attempt broke passes unchanged.
