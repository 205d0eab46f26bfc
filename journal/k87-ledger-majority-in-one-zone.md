# K87: one of three zones held the ledger's majority

**Found by** a model testing the core. With five servers spread 3/1/1, the loss of the large zone stopped the run.

**Cause.** The ledger got five voters by the number of nodes alone.

**Fix.** With three or more zones it gets five only if no zone needs more than two. `init`, `node add`, `node remove` and healing share that rule.
A run that already has such a ledger is corrected by the topology controller.

**Test.** `test_no_zone_of_three_or_more_holds_the_majority_of_a_group` in `tests/cluster/test_placement.py`.

**Cost.** Such a ledger survives one failed voter instead of two.
