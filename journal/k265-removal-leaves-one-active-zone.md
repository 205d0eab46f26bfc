# K265: `node remove` could leave active stores in one of three zones

A model reading the topology code suspected it. A test of the topology transitions reproduced it: of four zones, two are dead and healed, and a third is removed. Two receipts from one zone were then a quorum, against P1.

**Cause.** Healing checked that two zones stay active (K09), but `retire_nodes` did not.

**Fix.** It refuses that removal and names the inactive nodes to start or remove. Shrinking to fewer than three zones is still allowed.

**Test.** `test_removal_never_makes_one_zone_of_three_a_quorum`. **Cost.** None.
