# Detecting a restored copy

## Problem

Two reproductions against 4c48f5f. A slow copy of a running cluster, once restored, said `healthy`, and its shards then stopped
for good on `InvariantError`. A copy of a stopped cluster, restored under a running member, did the same, and 2,609 of 60,000
records were never trained.

The cause is that a restored cluster reuses names. Ledger positions, session ids and offsets repeat, and a receipt from the lost
time is still validly signed. The ledger accepted such a receipt, and the shard met offsets that it had never granted. Meanwhile the
member kept counting its lost updates as done.

## Options

| Option | Why not |
|---|---|
| An epoch in a file, changed by a `restore` command | Nobody runs that command after `cp -r`. |
| Compare inode numbers or birth times | Moving a node's directory to its machine changes them, and `rsync --inplace` or a disk snapshot does not. |
| A new epoch at every cold start of the ledger | It is exact, but every power loss would end all leases and make members ask about 80 billion records again. |
| Let the ledger position jump by a random amount at each election | No message changes, but positions must fit 53 bits. With jumps of 2^32, a member that returns after 10^8 events has a 2% chance to go unnoticed. |
| Raft's term and index | A restored cluster reaches the same terms again. |
| **Timelines with random ids** | Chosen. It is the scheme of PostgreSQL's timelines and Kafka's leader epochs, with random instead of counted ids. |

A consistent copy cannot know that it is a copy. Only somebody who saw the lost time can, so the epoch is not one value that the
cluster announces. It is a set of marks that the member holds and the ledger verifies. Marks survive elections and power loss, so the
client's stored state does too. The cost is one log entry per ledger election, about 14 bytes per reply and per stored update, and one
`VerifyHistory` per member and election.

A mark uses the log index, not the event position. A member in a long task causes no event, but ticks advance the log.

## Shards

A shard sends its last mark with `ReadEvents`, which shows a ledger that is older. The ledger's feed cursor shows a shard that is older.
Both conclusions wait for a confirmation of leadership, since a deposed leader looks the same.

Grants leave no trace in the ledger, so a shard can lose only grants and pass both checks. An update for those offsets could be
from a member's old receipt, and a member must never stop a shard. So the shard counts them in `lost_tag_count`, and `status` reports
that they may be trained twice. The worse outcome would be to grant those offsets again and mark other tags as done. `ClaimTags`
carries the member's last `granted_count` to prevent that.

A running member stops with the cause instead of rewinding. Its counts and queues all rest on the lost answers, and a restart already
rebuilds them.

## Wrong guesses

- I first made the new leader wait for its timeline entry. It need not: the entry precedes all others of the term anyway.
- I blamed that wait for a failure of `slow_down_every_commit`, but the failure stayed without it. 4c48f5f fails the same scenario on 1 seed
  of 40. With syncs near the election timeout, a voter's timer ran while its vote was being written, so it deposed each new leader.
  The timer now stops meanwhile: 0 of 80 seeds fail.
- The first verdicts carried the current mark, so a retry no longer equalled the first answer. The mark is now stored with the update.
