# K148: a leader that could not commit blocked a healthy majority

**Found by** a model testing histories. Of five servers, one follower's disk was full, and the leader lost its links to two others. No update was accepted in 50 s.

**Cause.** The full follower's heartbeats counted for check-quorum, so the leader stayed, and its one healthy follower refused pre-votes.

**Fix.** A leader steps down if its majority needs a follower whose log has not grown for 5 s, and another leader could do better: it has a working follower, and the voters that have not stalled are a majority.
So disks that are all slow depose nobody. Before a term's first commit the limit is 30 s.

**Tests.** `tests/raft/test_stalled_followers.py`.

**Cost.** With two of five voters dead, a sync of over 5 s on a third causes an election.
