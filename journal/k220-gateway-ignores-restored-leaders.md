# K220: a gateway that ran through a restore ignored the new leaders

**Found by** a model testing the operator's tools. The servers were restored from a cold copy, and the last leader's machine stayed down. Every group had a leader, but a gateway on its own machine reached none for the 60 s observed.

**Cause.** The gateway took the highest term among all claims, and chose no leader if that claim's process had failed. The restored terms were lower than the dead leader's.

**Fix.** The claims of failed processes are left out of the comparison.

**Test.** `test_leader_with_a_restored_term_replaces_a_failed_leader_with_a_higher_term` in `tests/gateway/test_queues.py`.

**Cost.** If a new leader fails before its predecessor has stepped down, requests go to the predecessor until it does. It can confirm none of them.
