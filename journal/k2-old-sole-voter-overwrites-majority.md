# K2: one old image overwrote two intact disks

**Found by** a model testing the core. A run grew from one server to three. After a power loss, the first server started from an
image of before the growth. 1,000 done tags became 0 on every replica, and `status` and `audit` passed.

**Cause.** The image named that server as the sole voter, in its log and its topology, so it elected itself. Its new term
outranked the intact logs, and the other two replaced their committed entries.

**Fix.** The membership holds a random marker for each change of voters, and for the first term after a restart
(`raft/consensus/branches.py`). Each replica writes to its log which markers are committed, so it knows that even after a reboot.
A replica takes nothing from a log that lacks a committed marker, and keeps its files in place. The replica on the old
branch stops serving, and renames its directory once the later branch has recovered. [K3](k3-old-disks-form-second-cluster.md) makes such a fork rare.

An intact store that reached the old branch first took it for a restore, and deleted pending updates. A ledger now answers no store that has a later topology.
So after a restore, stores wait until the [lost topology](k15-restore-after-a-move-never-serves.md) is replaced.

Counting the changes of voters was considered. A count cannot tell a fork from a follower that lags, and equal terms and indexes
pass Raft's log matching. Letting the branch with more changes always win was rejected too: one forgotten machine could undo an intended restore.

At first a log proved only the markers before its last change of voters. That left a growth from one voter to two open, and any growth under 0.3.0, which has no markers.
A sole voter now sends the promotion of the second only once it is durable, so the second can take it as committed. For 0.3.0's changes, a log now uses that every release changes the members only after the previous membership is committed. The image's own marker lies at or before that index, so the two
logs have conflicting commits. They refuse each other, `status` and `audit` report it, and the operator chooses: without markers, a growth looks like a shrink followed by a restore.

**Limits.** If the voters changed on both branches, the operator chooses.

**Tests.** `tests/raft/test_branches.py`, `tests/raft/fork_simulator.py`, and `test_fork_of_isolated_old_images_is_reported_and_moved_aside` in
`tests/simulation/test_old_topologies.py`.

**Cost.** One more sync per replica and marker. The Raft payload has version 4. Each marker adds about 15 bytes to the membership for the rest of the run; append requests carry it only until the follower has acknowledged.
A deposed leader whose first entry never committed, and whose voters were then mostly replaced, also moves its data aside.
That happened 3 times in 700 seeds of the Raft simulator; it costs a copy and a report.
