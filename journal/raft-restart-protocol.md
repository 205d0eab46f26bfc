# The restart protocol for old and empty disks

## Problem

Raft assumes that a disk never forgets. A restored backup or a wiped disk breaks that: the replica votes twice in a term,
or helps to elect a leader that lacks an entry that it had acknowledged. Nothing on an old disk shows that it is old, so
every start has to be treated as a possible loss. docs/consensus.md states the protocol; this is how it got there.

## Variants, checked with spin

`spec/restart.pml` models one quorum (a vote or an entry) against restarts and polls. It abstracts logs to one fact and
has fixed membership; the core's simulator covers logs, terms and membership changes.

| Variant | Voters, restarts | Result |
|---|---|---|
| Trust the disk | 3, 2 | Fails |
| Poll a majority that includes oneself | 3, 2 | Fails: the one peer heard may be the one outside the quorum |
| Poll enough peers; no fence | 3, 2 | Holds |
| The same | 5, 2 | **Fails** |
| With the fence; recovering peers count like others | 5, 2 | **Fails** |
| As built | 3, 4 | Holds: 65,511 states |
| As built | 5, 2 | Holds: 788,409 states, 1.2 s |

The first model for five voters did not finish in 60 s. Letting responses arrive as soon as they form a quorum (the worst
case) and restarting symmetric replicas in order made it tractable.

The original design said that peers discard a restarted replica's earlier acknowledgements, and that recovering replicas
answer polls. That is enough for three voters. For five, both parts needed more.

### The peer that must discard may never be polled

B acknowledges an entry to leader A, loses its disk, and recovers from C, D and E, none of which has the entry. A is not
polled. Then C acknowledges; A counts A, B and C and commits; B, D and E elect a leader without the entry. Votes have the
same race, which ends in two leaders. The news of B's restart has to travel through C.

| Option | Verdict |
|---|---|
| Always poll all peers | Safe, but five voters would tolerate no dead one during a restart. |
| Attach a vector of incarnation numbers to each response | Needs ordered incarnations, which a replica with an empty disk must first agree on with its peers. With random nonces a delayed old poll overwrites a newer one. |
| **One token per sender that changes on every new poll, and an epoch at the counter** | Chosen: two integers per message and no ordering. |

The counter does not learn who restarted, only that somebody did, and asks everybody again. That costs one round trip
without commits per restart, and an extra one in an election if a voter's token is new to the candidate. Both races are
fixed scenarios in `tests/raft/test_core.py`, which also shows that they break safety once the token is ignored.

### A recovering peer may be just as forgetful

An entry is on A, B and C. A and B both lose their disks, which five voters should survive. If A counts B's answer, it can
recover from B, D and E, and so can B. So a recovering peer's answer counts only once all peers have answered. A restart
of everything still recovers unattended. The price: with one of five dead, two simultaneous restarts wait.

### How many peers

Intersecting each majority of n voters takes n - majority + 1 peers. That is too few for even n: with four voters the
replica may have acknowledged the removal of one, and that three-voter membership commits with just one other replica. Covering
every membership one change away gives a simple rule: a majority, not counting oneself. A sole voter also waits for its
desired voters, because its disk may predate their promotion.

With four voters that means all three peers, which made replacing a dead voter fragile. Between promoting the new voter and
removing the dead one, a restart waited for the dead one; 4 of 12 timings in a fixed scenario hung. Now the dead voter is
removed first, once its replacement has caught up. Two live voters need each other just as they did before.

### Copying the log

An alternative was to skip the copy: refuse votes to any candidate behind the best answer, and let the next leader send
the entries. It needs no fetch messages. It was rejected because the replica would vote before it holds the data. The
fetch reuses the follower's merge logic, and runs only while there is no leader.

### Damaged replicas

A corrupt replica moves its data aside and recovers as an empty one. If two of three did so at once, they would recover
from a lagging third and silently lose committed entries. So a damaged replica's poll answers carry the end of the log that it
moved aside. If damaged and empty replicas are a majority and no remaining log reaches that far, recovery waits for an operator.

## Cost

| | Measured |
|---|---|
| Poll, in the simulator (median of 50 seeds) | 3 ms at a 2 ms round trip; 82 ms at 80 ms: one round trip |
| Restart of two followers in one real process under 2,000 entries/s of 14 KB, including the log scan | 0.22 s (one run) |
| Empty disk, 4 GiB snapshot under 1,000 entries/s | 18.6 s (one run) |
| Steady state | Two integers per message |

The real cost is availability: with three voters, one dead and another restarted, the group waits, where plain Raft would
continue. A new cluster also needs all of its replicas for its first start, since a fresh disk looks like an old one.
