# K267: the checker counted a learner as a voter

Seed 85025427 reported a takeover later than 30 s. At that time shard 0 had the voters s1 (dead), s2 (recovering) and s3, so it had no majority, and P4 does not count such time.

**Cause.** The simulator's outage recorder took each group's voters from the topology. Healing had already replaced s1 by s4 there, so it saw a majority in s3 and s4. But s4 was
still a learner, and could not be promoted without the old majority.

**Fix.** The recorder takes the voters from the running replica with the most advanced log, and from the topology only if no running replica reports any. It still judges by
the injected faults, never by whether a leader exists. The change also makes it stricter: the loss of one voter and of the learner used to count as an outage.

**That alone was too lenient.** A model reviewing it planted a leader that never promotes a learner. The old recorder reported the late takeover after a second failure, and the new one excused it,
because it took the voters from the faulty product. So a move now gets 15 s in which no fault hinders it. After that the topology's voters count again (`test_a_stuck_promotion_is_no_outage`).

**Test.** `test_a_learner_does_not_count_as_a_voter` scripts both directions, since a seed's faults change with the code.
