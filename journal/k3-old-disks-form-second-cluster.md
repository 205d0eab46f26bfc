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

**That hole was wrongly called impossible to close.** The argument let b acknowledge the replacement of c, and then gave it an earlier mark. A machine's mark does not go back. With true marks, b must stop before it stores the change,
and scripted groups showed two ways to get there, and two related losses:

| Voters in b's log | History | Fix |
|---|---|---|
| a, b, c, d | a and d remove c. b recovers elsewhere from those two and returns, and c alone confirms it. | The confirmations must intersect a majority after any one removal too: two peers of four voters, three of six. Odd sizes had that. |
| a, b, c | a appends the voters a and b as b stops. b recovers elsewhere from a alone and returns, and c confirms it. | The entry names c, and a recovery polls c unless the entry is known to be committed. So c learns the new lineage. |
| a, b, c | a appends that entry and is cut off. b and c commit more. b loses its disk and recovers from a alone. This needs no return. | The same poll reaches c. |
| a, b, d | d's promotion commits on b and d. b loses its disk and recovers from a, which lacks the promotion and all that followed. | With two voters, a recovery also polls the learners. |

A further change cannot commit without b or a peer that confirms it, because they are a majority of the voters before it, or b is one of two. A first fix kept c as a learner for one step, and polled it unconditionally. A reboot just after the commit then waited for the dead voter,
which `test_restart_during_the_replacement_of_a_dead_voter_needs_no_override` showed. The rules hold once no replica of the group runs 0.4.0.

**What no program can do.** Let M be servers that could serve by themselves at some time t. Later the group replaces enough of them that M is a minority. Then every server of M returns to its state at t, and reaches no process that has run since.
Compare a history in which nothing was replaced: M was cut off at t, and then lost power or was paused. Each server of M has the same state and receives the same messages in both. Clocks do not separate them, since an outage may last as long.
In the second history the group must serve, so in the first it serves too. With disks alone, M must be all the voters of that time, because a replica without a mark waits for every recovering peer. If memory returns too, as in a snapshot of a running virtual machine,
a majority of them is enough, and it may include a voter that was cut off since t. A witness outside M that must always answer would only become a member of M, and its loss would stop a group that has all of its voters.
This case is in the [fault model](../docs/guarantees.md#fault-model).

**The fault model excluded more than that.** It said "images" for "state", and "no process that knows a later topology" for "no process that has run since". A model that tried to refute the argument
found two losses on real processes, of 500 records each:

| History | Cause | Fix |
|---|---|---|
| The old voters' disks go back, and no machine reboots. | A mark that was ahead of its log counted as no mark. | The answers to polls carry the marks, and the group waits. |
| The old voters start first, and a key service with the later topology 12 s later. | The ledger only logged that it lacked a topology. A leader whose node had been removed was refused its status requests, and so learned nothing. | The leader also asks those that refuse it. It opens no session and accepts no update while it knows a later topology than its own. |

| When to wait | Result |
|---|---|
| Any mark is ahead of every log | It blocks a covered fault: a leader's disk is old, and its mark has an entry that it never sent. |
| A majority's marks are | It misses the case in which two machines of three rebooted. |
| **That, or one mark has a commit that every log lacks** | Chosen. The mark gains the commit position, at one more write to memory per commit. |

A new run in the same directory finds the previous run's marks, so the mark also has the run id. The mark of a removed replica now stays, since a rollback brings that replica back.

A restore of every server from a cold copy is such a rollback, and it needs `force-recovery`. In 0.5.0, `up` on one host only logged the
loss and went on, so that the restore of 0.4.0's guide kept working; a model reviewing the promises counted that as a silent loss. Now `up` leaves the processes running, and fails with the
override's name once every registry answers. `force-recovery` then delivers the directory's revocations, as `up` did. `test_rolled_back_disks_wait_for_the_override` shows it.

**Tests.** `tests/raft/test_rolled_back_disks.py`, `tests/simulation/test_old_topologies.py`, `tests/raft/test_earlier_machines.py`, and the tests of earlier machines and removed voters in `tests/raft/test_restart_rules.py`.

**Cost.** Three new waits, all ended by `force-recovery`: up to 2 s if a witness does not answer; a single
server without a mark waits about 30 s if no other node answers; and a replica waits while a majority of its desired voters is down. The first version made
the audit of a stopped single server time out, because it starts no other node. The audit now waives the witnesses.
That wait also had no limit at first, and a model reviewing the fix showed a single server waiting for a dead aggregator.

Of two voters, one that restarts without a mark also waits for the learners. The membership has one more field.
