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

Without a proof, the real cost is availability: with three voters, one dead and another restarted, the group waits, where plain Raft would
continue. A new cluster also needs all of its replicas for its first start, since a fresh disk looks like an old one.

## The high-water mark

That cost was paid too often. With one server dead, a graceful restart of another stopped 5 of 10 shards until the dead one
returned, and so did one exception in a replica. Neither loses a byte. But memory that outlives the process is in no backup and is
gone after a reboot, so a mark in `/dev/shm` can say how far the replica had got.

| Question | Answer |
|---|---|
| What identifies the disk? | Nothing. The first idea was the directory's inode and the log's frame number. But a restored copy that runs on gets the same frame numbers with other content. By Log Matching, the position (term, index) says what matters, so a copy that reaches the mark is as good as the original. |
| Which term? | The one in memory, not the durable one. A replica that has just recovered from its peers holds a term that it has not written yet; with the durable term in the mark, a second restart could vote in that term again. The mark's term is adopted at the restart, so no vote needs storing. |
| Is the mark enough? | **No.** A replica runs on machine 1, is replaced by an empty disk on machine 2, acknowledges entries there, and then comes back on machine 1, which never rebooted. Mark and disk agree, and both are old. The model finds this in 10,000 states (`NO_LINEAGE`). |
| What closes that? | A start without a proof polls a majority, so those peers can record its nonce as the replica's *lineage*. A proof needs enough confirmations of the mark's lineage to intersect that majority. With three voters that is the one live peer, which a quorum needs anyway, so it costs no availability. It also covers a run that could not open its mark. |

Two versions of the lineage were rejected on paper. A chain of the last nonces lets a refused replica restart once more and be confirmed
by its own refused poll. A new lineage at every restart leaves behind each peer that was down at the time. So a confirmed replica keeps its
lineage, and a peer keeps two values: the latest nonce, and the lineage if it confirmed it.

| `spec/restart.pml` with `MARKS` | Result |
|---|---|
| 3 voters; 2, 3 and 4 restarts, each perhaps a reboot, an old disk or a move | Holds: 20,406, 618,063 and 12,048,929 states (43 s) |
| 5 voters; 2 restarts | Holds: 9,242,721 states (42 s) |
| The mark advances after the reply; the disk is not compared with it; no lineage | Each **fails** |
| 5 voters; 4 moves | Not finished at 103 million states and 12 GB |

The last row is the case in which two replicas are both back on earlier machines and confirm each other. The rule for it (recovering
peers' confirmations count only beyond the rest of a minority) rests on the argument in `recovery.py`, a fixed scenario and the core's
simulator, which moves replicas at random. It is not model-checked. The model also assumes that no poll of a machine arrives after those of its replacement.

A mark could also be a target: a wiped replica that copies up to its mark from one peer has lost nothing. That was not built, so a damaged or
empty disk still waits for a dead peer.
