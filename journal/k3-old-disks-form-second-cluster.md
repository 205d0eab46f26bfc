# K3: old images formed a second cluster

**Found by** a model testing the core. Servers restored from images of before a growth elected their own leaders. Done records read
as unclaimed and were accepted again.

**Cause.** Recovery trusted the voters in the old log and the old topology, and nothing brought those servers a newer one.

**Fix.** A starting registry asks other nodes for their topology before a replica without a mark recovers
(`node/topology_discovery.py`), and the replica waits while a majority of the desired voters is silent. A sole voter waits about 30 s for one answer.

**What cannot be fixed.** Old voters that reach no process with a later topology have the same disks and get the same messages as
after a power loss at the time of the image. There they must resume, so here they serve too, and what they confirm is lost. At
the first contact the markers of [K2](k2-old-sole-voter-overwrites-majority.md) end that, and `status` and `audit` report it (`cluster/forks.py`).

**A related hole.** Seed 1198 of the Raft simulator lost a committed entry: a replica returned to an earlier machine, and a peer that had
become a voter after the move confirmed its old lineage. A peer with a later change of voters now confirms nothing, even if that change is uncommitted (seed 6211). A former voter
that missed both the move and its own removal did so too, even with the later topology within reach, because a replica with a mark asked no witness. A sole voter that returned forked in the same way.
Now a replica with a mark also waits for one round of the witnesses, and for a majority of the desired voters, unless it has peers and all of them have answered.

If neither reaches a newer process, no fix is possible. Take the voters a, b and c. In one history a is cut off and b restarts, and the group must resume. In the other, c is cut off, d replaces it,
b moves away and returns, and b reaches only c. Both b and c have the same disks, marks and messages in the two histories, so they resume in both. The later logs refuse that branch, and the first contact reports it.
Expected failures show both limits.

**Tests.** `tests/simulation/test_old_topologies.py`, and
`test_earlier_machine_is_not_confirmed_by_a_peer_that_became_a_voter_after_the_move` and the tests of a removed voter in `tests/raft/test_restart_rules.py`.

**Cost.** Three new waits, all ended by `force-recovery`: up to 2 s if a witness does not answer; a single
server without a mark waits about 30 s if no other node answers; and a replica waits while a majority of its desired voters is down. The first version made
the audit of a stopped single server time out, because it starts no other node. The audit now waives the witnesses.
That wait also had no limit at first, and a model reviewing the fix showed a single server waiting for a dead aggregator.
