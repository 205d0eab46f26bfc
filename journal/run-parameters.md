# An edit of node.toml destroyed a run

## The problem

The ledger's log holds ticks and renewals, and each replica computed the expiries with the `lease_seconds` of its own file. A session's id is its
event position, so one different expiry changes every later id. After the lease was lowered from 30 to 5 s, a restart replayed 205 accepted updates
as 36. After it was raised node by node, the ledger had fewer events than the shards had read, and every shard stopped.

docs/architecture.md lists every other input. The whole manifest, the model schema and the receipt key affect stored data. No `[settings.*]` value
does: limits are checked before a proposal, and ledger segments and index runs describe their own layout.

## Options

| Option | Result |
|---|---|
| Log the values | Right for the lease, and used from cluster version 5. It does not cover earlier entries, which must stay readable by 0.4.0, or the stores and aggregators. |
| Store them, and ignore the file | An operator would believe that the edit had worked. An empty disk has nothing stored. |
| A digest in every Raft message | It cannot name the field, 0.4.0 sends none, and a replica replays before it hears from anybody. |
| **A record per process, and a refusal** | Chosen. 0.4.0 ignores the file, so a server can go back. It holds the manifest as a struct, so a new field is covered and an old record gets its default. |

## Data without a record

An edit during the upgrade would be recorded as the truth. 0.4.0 tells its manifest only to members, so a peer of that release cannot be asked. The evidence is:

1. `gateway.toml`, and `cluster.toml` on one host.
2. The ledger's hosts that have this release.
3. The topology's shard count, and the index seed, which derives from the receipt key.
4. The checkpoint's deadlines, compared with the logged renewals that set them.
5. A replay in memory. No entry may publish an update or confirm an event that the replay lacks. A leader logs an empty tick only after 1/32 of the lease or at a deadline, so earlier ticks show a shorter lease.
6. The remaining leases that a running 0.4.0 leader reports.

In the simulator, three members trained for 60 s with a lease of 30 s and no fault. Then every file was edited and all servers restarted, which leaves only 4 and 5.
The table has the ledger replicas, of three, that refused; one run each:

| Edited lease | 5 | 15 | 29 | 31 | 45 | 90 |
|---|---|---|---|---|---|---|
| Checkpoints with open sessions | 3 | 3 | 1 | 3 | 3 | 3 |
| No checkpoint yet | 3 | 0 | 0 | 0 | 3 | 3 |

Unedited files were accepted after each of 60 seeds of random faults, and in the stored runs of 0.1.0, 0.2.0 and 0.3.0. Beside real 0.4.0 servers, edits of
both files of one node to 20 and to 90 s were refused. In one run whose log covered only 3 s of training, 90 s was accepted: that evidence needs four ticks.

## Wrong guesses

- The first version started once a majority of the ledger's hosts agreed. With 29 s, one replica refused and two started; after the edit was reverted, training
  did not resume. Now all hosts must agree. The cost is that an upgrade of all servers at once waits for a dead host, until `node confirm-config`.
- A store with an empty disk wrote the run id to its format file before it asked its peers. After an edited `run_id` was reverted, it refused its own
  directory. The test that edits every field found that.
- The first check of deadlines used only renewals at the session's `progress_time_ms`. An acceptance also sets that time, so 90 s passed for 10 s.

## Closing the zeros

The evidence above is gathered once, at the start, when an idle cluster has none. But a wrong value does harm only when it is used, and then it leaves a trace. So the checks now go on until the values are recorded.

| What 0.4.0 could tell a server | Result |
|---|---|
| Its manifest, or a lease | Only members may ask. |
| Its state digest | Only the operator may ask, which would add a step to the upgrade. |
| A snapshot instead of the replay | It makes the past right. The replica still applies the next tick with its own lease. |
| **The leader's summary, newest update and newest version** | Chosen. The summary has each session's remaining lease to the millisecond. |

While a host of the ledger answers with 0.4.0:

- An upgraded minority leads only if no such voter is ready. One that never leads would stop the ledger when the last of them is down.
- It compares its state with the summary every 2 s. A summary has no log index, so it must equal the state after one of the entries around the request.
- It checkpoints 16 times less often, so that a refusal almost never follows a checkpoint with the wrong value.
- Registries, stores and aggregators compare `aggregation`, `work_unit`, the download encoding and the schema's size with the newest update and version. An aggregator also compares the schema with its
  initial model, and never folds an update whose weight contradicts its rule. Servers use the upload encoding only to estimate sizes.

In the simulator, a lease of 4 s that was edited to 2, 3.99 or 4.01 s in an idle cluster is refused at the first session. An edited progress timeout is refused when the deadlines first differ, before any expiry.
Beside real 0.4.0 servers, 15, 29 and 31 s are refused.

If every server is edited and upgraded at once, no peer is left, and only the replay matters. I had assumed that a replay which loses no published update is harmless. It is not: with 15 s for 30, a member that
paused for 15 s expires in the replay, and every later event moves by one position under the shards' cursors. Each batch in a shard's log has the ledger's log index and its count of events, so the replay must have the same count there.
That also covers an outlier's verdict, which a first version that compared only expiries did not.
On real servers, with a member of 0.4.0 killed 19 s before the stop and another still training, all three refused 15 s, and the audit passed after the revert. One shorter run accepted it, probably because no event followed the false expiry.

A first check of `aggregation` read the newest update after the replay, which had computed its weight with the edited rule. It now reads the checkpoint, or else looks for task reports in the log.

## What no program can do

Take a cluster in which every file has the value v and no process of 0.4.0 runs. Let its stored data be what 0.4.0 could have written with v. Then it equals a cluster that always had v, which must start. So such an edit is accepted.
All replicas then use v, and it acts as `bodega settings` would have.

## The comparison with cluster.toml

Three cases were left (K268), each after an edit of all of a machine's files:

- The replica is elected, or checkpoints, between the first effect of the edit and the next comparison.
- All servers are edited at once, and the only trace is in a shard's log that is compacted or on no host of the ledger.
- All servers are edited at once, and no event changes. The new value then applies to later updates on all replicas, as it did under 0.4.0.

A review tried to move these to the fault model, and could not: correct programs exist.

| Program | Result |
|---|---|
| An upgraded replica leads only to hand over, until a majority has its values. | The ledger stalls while the remaining 0.4.0 voter has a defect. It prevents neither the checkpoint nor an equal edit of two machines. |
| The ledger's hosts ask the shards' hosts for their last batch before the replay. | The start waits for more machines, and a compacted log has no batch. |
| No upgraded registry starts until its file has been compared with `cluster.toml`. | A stop, installation and start of unedited machines would need the operator's directory. |
| **The same, but only in the first two cases** | Chosen. |

A registry waits if only hosts with 0.4.0 would admit it, or if all hosts agree but none could compare its replay with a shard's log. `bodega status` sends the values of `cluster.toml` to each waiting process,
and reports the differences. The rolling upgrade already ran that command after each restart, so it has no new step. Later servers follow a host that has been admitted.
The process keeps a copy for its next start. The copy is no record: that would end the comparisons with the 0.4.0 leader, and make an edit of `cluster.toml` permanent.

## The same edit in cluster.toml

This remainder of K268 was known only from the code. With real 0.4.0 servers it loses updates. In an idle cluster, the lease was edited from 30 to 3 s in `cluster.toml` and on two servers, which were then upgraded.
The third was killed, and a member paused for 6 s. When the third returned with 0.4.0 and took the leadership, it had 20 accepted updates where the others had 324, and those stopped.

| Program | Result |
|---|---|
| An upgraded replica serves only if a majority has its values. | This case has such a majority. |
| The operator opens a session and reads its lease. | It shows neither the progress timeout nor `initial_model_norm`. |
| **Ask a gateway of 0.4.0 for its manifest.** | Chosen. It shows every field before any takes effect. |

The tables above dismiss the manifest because only members may ask. But applicants may too, and whoever reads `cluster.toml` has the authority that certifies them. So `bodega status`, or a registry below `cluster.toml`,
asks the gateways before that file counts as a reference. `status` saves the answer, since dedicated gateways may all be upgraded first.
The cost: such a gateway answers only while it knows a leader of the ledger. Without an answer or a saved one, the registry waits, until `node confirm-config`.

Two gaps of an upgrade of all servers at once are closed too. A shard's checkpoint has the position of its last batch, so a compacted log still gives evidence.
And if no host of the ledger has a shard, those hosts first ask a majority of the first shard's hosts for their positions.

## A process of 0.4.0 restarts with an edited file

I had listed this as impossible to refuse, because no code of this release runs in that process. That was wrong: the other servers decide whether it leads. With two of three servers upgraded and a lease of 5 s on the third,
both handed the leadership to it, exited at the first session, and blamed their own files. `status` blamed `cluster.toml`, and overwrote `gateway-parameters`.

| Program | Result |
|---|---|
| The upgraded majority ignores the difference. | Its state diverges from the leader's, and the next election loses updates. |
| It never votes for 0.4.0. | The ledger stalls if one upgraded host is down and the other has the shorter log. |
| It drops a pre-vote request only if its own log is as long. | A restarted leader often has the longest log. I blamed a failed test on that, but its cause was the poll interval below. |
| **It caps that host's readiness, and drops its pre-vote requests for four election timeouts.** | Chosen. Raft tolerates both. An election that only 0.4.0 can win takes that much longer. |

`status` now names a gateway that differs from both `cluster.toml` and the saved copy, and keeps the copy.

## A server goes back with an edited file

A host with a record polls no peer, so it did not notice that one had gone back. With real servers, the preferred leader returned with 0.4.0 and a lease of 90 s, and got the leadership.
More polling would race that handover. But each TLS handshake between servers selects a cluster version, before the connection's first Raft message. A host with a record now demotes
the hosts whose latest handshake had version 4, while they are a minority. `status` compares the gateways of 0.4.0 with the directory's record.

## What remains of K268

- Beside an upgraded majority, the edited host still leads if no upgraded host can win an election, or if a stopping leader has no other successor. Upgraded followers then exit, and name the leader as a possible cause.
- A host learns of the upgraded majority at its next poll, about 2 s later. Until then it acts as one of a minority.
- All servers are stopped, every file is edited, and the edit changes no event that a shard or a later entry confirms. A node below `cluster.toml` refuses it if `gateway-parameters` differs. Nodes on other machines cannot read that file, and accept it.
  Finalization replaces an edited `initial_model_norm` with that of the initial model. An aggregator could refuse it earlier, but the registries may have recorded it by then, and would refuse the revert.

## Edits that no program can refuse

### A majority of 0.4.0

Claim: while a majority of the ledger's voters runs 0.4.0, no program on the other machines can guarantee that an edit on one of those voters loses no update.

1. Let A and B run 0.4.0, and C any program. The fault model allows C to be down or partitioned for any time, and a rolling upgrade stops it at least once. No operator's command need run meanwhile.
2. In that interval A restarts with another `lease_seconds`. Its `LedgerState` takes that value from `node.toml`, and replays the log with it. No file, entry or Raft message of 0.4.0 has the value, so neither A nor B refuses.
3. A's log is as long as B's, so B votes for it. A then commits with B alone, and answers from a state that lacks accepted updates. The gateways, shards and members may all have 0.4.0 too.
4. No step received a message from a later release. So the execution is one of a cluster that nobody upgrades, with C crashed.

C could only act beforehand, by removing A or B from the voters, or by writing an entry that 0.4.0 cannot replay. The first leaves a ledger that does not survive the loss of one server; the second ends the rolling upgrade and the way back.
Neither helps during C's first stop, before the new release has run at all.

A second review tried to refute the claim. The last sentence has a gap: step 1 of the upgrade runs the new `status` before C stops, so a program could act earlier than it says.

| Attempt | Why it fails |
|---|---|
| `status` protects the files, or leaves a process that watches the gateways. | It has no access to the servers' files. A watcher may be partitioned like C, and learns of the edit only after A runs. |
| `status` or C logs the values, or forces a checkpoint. | 0.4.0 takes the lease from its file after a checkpoint too, and every later tick uses it. An entry that fails under another lease would not be replayed after the next checkpoint. |
| C wins every election, or disrupts A's with higher terms. | That needs messages, which may be lost. It shortens the exposure and guarantees nothing. |
| Add upgraded voters first, so that they are the majority. | 0.4.0 has the majority until that change commits, and the edit may precede it. |
| Upgraded members and gateways compare each lease with the manifest. | Members and gateways of 0.4.0 must keep working. The replay drops updates before any request. |
| Require a stop of all servers. | The new release cannot stop A and B, or keep them from starting again. |
| C repairs the state from the log when it returns. | By then A may have accepted a dropped update's records again, from another member. Both verdicts were delivered, so no state honors both and trains each record once. |

I ran the execution with three servers, a member and the commands of real 0.4.0, once per value. The member paused for 8 s under a lease of 30 s and finished. Then C stopped, and A restarted.

| A's lease at the restart | Accepted updates before | 15 s later |
|---|---|---|
| 30 s | 300 | 300 |
| 3 s | 300 | 31 |

No process of a later release served in it, so none can prevent it. The claim survived, and the case is now in the fault model.

### An election that only 0.4.0 can win

The claim does not extend to this case. If one of two upgraded hosts is down and the other has the shorter log, that one could refuse its vote forever. It cannot tell an edited follower from an unedited one, so the ledger
would then stall after one failure in every correct upgrade. It votes instead. That is a trade-off, so the case stays a known bug.

### An edit of every file

This cannot be refused if `status` of this release never ran before the edit. 0.4.0 accepts an edit of all files after `init`, and such a cluster must upgrade.
Both clusters have the same files, data that 0.4.0 could have written with the new value, and no process with the old one. So both start, and all replicas use one value from then on.
