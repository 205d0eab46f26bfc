# K9: after healing, updates were accepted in one zone

**Found by** a model checking histories. With servers in zones a, b, c, a, b, zone c was healed away and one server of b failed.
87 updates then had both copies in zone a.

**Cause.** The quorum rule counted only the zones of active stores, so it fell back to two nodes. Replication then avoided the zone of the
failed server, which made its own zone the first choice.

**Fix.** The rule counts the zones of all stores that are not being removed. A cluster that grows from one zone must keep accepting updates
until a new store responds, and the topology does not tell a new store from a dead one. So the rule also needs two active zones, and healing never
deactivates the store that would leave only one. Replication prefers any unsuspected store of another zone. A retained version whose receipt
stores are not a quorum gets a third copy, and `status` applies the same rule when it says that uploads wait.

**Tests.** `test_updates_stay_in_two_zones_after_a_zone_was_healed_away` in `tests/simulation/test_store_topology.py`, and the tests of zones in
`tests/cluster/test_node_guards.py`.

**Cost.** With the stores of two of three zones down, uploads wait. After the loss of a zone, a store may try one more dead peer before a live one.
