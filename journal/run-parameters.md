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

## What remains

An edit that no reachable file, upgraded peer or stored entry contradicts is accepted during the upgrade from 0.4.0. For the lease, those are the zeros above. The
replay then loses no published update, but replicas with different values can diverge at a later expiry. For the aggregation rule, the encodings and the schema,
the stored data is not searched for evidence, and a machine with only an aggregator has no second file.
