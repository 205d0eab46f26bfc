# Exclusions

## Problem

A member could not keep a held-out or withdrawn text out of the model if another member held it too: `record_filter` affects only its own client. The promise that was needed
is stronger than a flag on a tag. It has to survive takeovers, restores to earlier points and the next run, two members may exclude one record, and a lift must make it trainable again.

## Where the tags are

| Option | Result |
|---|---|
| Mark them done with a reserved update number | Rejected without building it. Done is final in the index, in clients' caches and in P5, so a lift cannot work, and a restore removes a done tag that must stay excluded. |
| A third on-disk index per shard | Rejected without building it. Runs have no deletion, and a claim would get a second source of disk reads. |
| In the ledger | Rejected. The ledger sees no tags, and its live state is copied at each checkpoint. |
| **One hash table per member on each shard, saved in the checkpoint** | Chosen. The quota bounds it, and a lift drops one table. The leader keeps a union of them, so a claim makes one lookup however many members exclude. A shard without exclusions tests one integer per claim. |

The ledger holds each member's quota and *generation*, and feeds changes to the shards as events. So a lift is one ledger entry, not a call per shard that an operator's crash could leave half done.
A request names its generation, so a delayed one cannot undo a lift.

## The race with a grant

The first plan blocked a tag from the proposal of its exclusion, with a leader-only set of pending tags. That is unnecessary: the promise starts at the *report*. The answer is read after the exclusion
has been applied, from the claim table, which includes uncommitted grants. A grant that was proposed in between makes the answer "contested", and the member asks again. For the same reason an expiry needs no
new transition: an unclaimed tag in the set is excluded.

A second log entry flags the tags that were reported. Without it, `audit` could not tell a record that was trained after its report from one that was trained before.
The entry also says which were registered. The first version lacked that, and the dashboard's rule, registered minus accepted, would have shown a finished run as waiting for a departed member.

## Lifts and running clients

A client parks excluded records with the shard's ledger position, and long-polls the ledger for a later lift only while it has some. It checks once more before it ends.
The list of freed tags was not reused: it is limited to 2 minutes and 2 million tags, and an excluded tag need not be registered.

Release 0.4.0 saves "done" in `record-states`. A later client therefore asks again, once, about the done records in a file of that release. With the real 0.4.0, 500 lifted records stayed skipped
until the member's client was upgraded, and were trained then.

## Restores and the next run

- Copying exclusions from a cluster that still serves leaves a window until it is stopped. So the old ledger is suspended first, and a member reports only after `FinishExclusion`, which fails once it is.
- A stopped cluster is read from checkpoints and logs. Starting a copy, as `audit` does, would need free disk space and an intact ledger, and damage is the usual reason for a restore.
  Uncommitted entries only add tags, so the union of a majority of each shard's replicas is sufficient.
- The next run has another salt. Waiting for *one* `bodega exclude` per member would open the run between a member's first and second list, so it waits for the previous count.
  It cannot compare the records: linking tags across runs is what the salt prevents. The wait is at session opening, which costs the claim path nothing and stops 0.4.0 too.

## Measurements

One run each, with the client and all 12 processes on three cores of a busy machine, `ristretto255` tags and records of 110 bytes:

| A million records | Seconds |
|---|---|
| First exclusion, with tagging | 12.7 |
| Repeated, with cached tags | 2.4 |
| Again after a lift | 2.6 |
| In the next run | 3.3 |
| `audit` | 1.6 |
| `init --previous-run` from the stopped cluster's files | 2.9 |

With 1.3 million exclusions on one shard, the lookup adds 41 ns per claimed tag, in claims of 1,000. The table takes 39 bytes per tag when it is nearly full, and 53 after it has grown.
Growing it blocked the event loop for at most 67 ms, and copying it for a checkpoint for 15 ms. Both are proportional to the set, so tens of millions on one shard would need the on-disk index.
