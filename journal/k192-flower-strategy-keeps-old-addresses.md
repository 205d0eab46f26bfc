# K192: Flower's strategy did not follow replaced machines

A model reading the code suspected it. Once every machine in its credentials had been replaced, `BodegaStrategy` timed out, while the nodes' clients went on.

**Cause.** Each round created a router from the credentials' addresses.

**Fix.** After each download the strategy asks for the topology, and saves a newer one below its member's default state directory. Each round starts from the saved addresses too.

**Test.** `test_strategy_follows_replaced_machines`.

**Cost.** One request per round, and one small file write per round once the topology has changed.
