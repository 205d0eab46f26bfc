# K189: a move put two of three voters on one server

**Found by** a model testing the core. A server returned after healing, or two were added. Until the slower learner had its snapshot, two of a shard's three voters were on one server or in one zone.
Losing that disk lost tags that were saved as done.

**Cause.** Only the first and the last placement were spread. When two replicas of a group moved, the leader promoted whichever learner had caught up, and removed the first surplus voter.

**Fix.** The leader knows each process's node and zone, and removes the surplus voter that leaves the best spread. If that is the leader itself, it hands over first.
Nodes lie within zones, so every learner has a partner whose exchange is no worse than the two placements. A group that grows from three to five voters promotes both learners together if four would put half of them in one zone.

Waiting for all learners was rejected: a dead voter would then stay for the slowest copy.

**Tests.** `tests/raft/test_failure_domains.py`.

**Cost.** A leader that moves may hand over earlier. A dead voter can stay until its own replacement has caught up. Between a promotion and the removal, two of four voters can still share a server;
its failure then stalls the group, but every entry is on another one.
