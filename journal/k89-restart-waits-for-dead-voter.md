# K89: a restart with a mark waited, and the override had no effect

**Found by** a model testing the core, in two cases.

**A restart with a mark waited for a dead voter.** Its live peer had rebooted earlier, and had polled it only while it was recovering, when it names no
lineage. So the peer could never confirm it. A voter now asks each voter whose lineage it lacks, once a second. Repeating the poll
was considered, but a poll announces a restart, and from a leader it would start an election.

**`force-recovery` changed nothing.** The replica kept fetching from the dead peer, whose answer was the best. It now prefers a donor that still answers, forgets the
answer of an ignored peer that is silent, and keeps the peers of earlier overrides.

**Tests.** `test_rebooted_peer_learns_the_lineage_of_a_replica_that_answered_while_recovering` and
`test_recovery_leaves_a_dead_donor_for_an_equal_one_or_by_the_override` in `tests/raft/test_restart_rules.py`. `spec/restart.pml` has the new step.

**Cost.** A new Raft message, `LineageRequest`.
