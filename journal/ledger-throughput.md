# The ledger's cost per update

At 24 machines the ledger's leader, one core, [limited the cluster](scale-out.md) to 2,000 to 2,700 updates/s.
`benchmarks/ledger_throughput.py` at commit 4c48f5f reproduces that load on four cores: 4,000 sessions, 139 feeds, 24 collectors and five
replicas. The host's speed varied up to twofold with other load, so compare only within a row.

| Leader's CPU per update, µs | Before | After, sent to the leader | After, relayed | Ratio |
|---|---|---|---|---|
| Quiet host, 2,500/s | 211, 229 | | 88 | 2.5 |
| Quiet host, 5,000/s offered | 169 at 4,275/s | | 74 at 4,965/s | 2.3 |
| Busy host, 2,500/s | 326 | 330 | 175 | 1.9 |
| Busy host, 5,000/s offered | 349 at 2,764/s | 203 at 4,904/s | 107 at 4,354/s | 3.3 |
| Busy host, 2,500/s | 362 | 355, 356 | 160 | 2.3 |
| Busy host, 5,000/s offered | 251 at 3,824/s | | 113 at 3,845/s | 2.2 |

The quiet rows precede the [incarnation check](update-store.md#a-receipt-can-outlive-its-copy). When relayed, the leader never used
half a core. The benchmark's own limit, four followers on one core and all clients on another, set the rate and the p99.

## Most of the cost was the request, not the update

I expected the stores' listings and the checkpoint to dominate. In the first profile, sending replies was 21% of the
event loop's samples, and the loop's own work (system calls, TLS, tasks) 25%. Receipts were 14%, applying 9%, and listing
with retention 4%, apart from their replies. Adding up what could be trimmed gave at best a factor of 1.9.

So **followers now take the requests.** A follower holds the connection, checks the receipts, and sends the leader one
batch of log entries per 20 ms. The leader proposes them and answers once. The price is that interval and one more hop, and a second
connection per client. Clusters with three ledger replicas do not relay.

- Relaying is a flag on the request. If followers relayed every `AcceptUpdate`, the router's hedging would send each slow
  update through all four, which is how [renewals once overloaded the leader](scale-reconnection.md).
- Each update is still its own log entry. One entry per batch needs a new log format, which stops the old replicas in a
  rolling upgrade. Proposing is about 2% of the leader's samples.
- Feeds and listings stay on the leader. A follower that is cut off would serve an empty feed for ever, so it would need a
  freshness protocol, and the followers now cost about as much as the leader.

## The smaller changes

Each was timed alone. Together they did not show in the runs at 2,500/s on the busy host, where the transport dominates.
At saturation they raised the rate from 2,764 to 4,904/s in one pair of runs, but the old code also reached 3,824 and 4,275/s.

| Change | Before | After | How often at 2,500 updates/s |
|---|---|---|---|
| Count a single range without NumPy | 11 µs | 0.6 µs | Per shard of an update |
| Cache the list of stores for rendezvous hashing | 31 µs | 21 µs | Per update |
| Skip the SQLite lookup for an id above the session's greatest | 9.7 µs | 0.4 µs | Per update, on each replica |
| Scan for expiry only after the earliest deadline | 152 µs | 1.3 µs | 10 per second |
| Answer a store's retention request without a call per session | 616 µs | 120 µs | 24 per second |
| List recent updates from memory; count a member's sessions incrementally | Not timed alone | | |

What remains is mostly independent of the rate: renewals, feed polls and Raft batches. The old leader used 0.14 cores at 10 updates/s.

## Checkpoints

`benchmarks/ledger_checkpoint.py` at commit 4c48f5f saves 24,000 updates and 4,000 sessions, five times.

| Longest step of the event loop, ms | 18 shards | 139 shards | Whole checkpoint, 18 shards |
|---|---|---|---|
| Before | 13 to 22 | 12 to 20 | 430 to 1,130 ms |
| Encoding in slices on the loop, 1,024 rows per statement | 7 to 13 | 6 to 11 | 133 to 200 ms |
| Also freeing the rows in slices, 512 rows per statement | 0.8 to 2.1 | 2.6 to 5.7 | 102 to 227 ms |

Encoding in the worker thread was the wrong place: it holds the GIL for 5 ms whenever the loop makes a system call, and
`executemany` takes the GIL again for every row. A session's ranges are now replaced instead of changed, so a shallow copy
captures the state. I had overlooked that freeing 24,000 rows takes as long as encoding the whole state.

## A write error is not always a full disk

SQLite reports a failing disk, a quota and a file size limit alike, as `SQLITE_IOERR_WRITE`, and Python's module does not
expose errno. All three were retried for ever. Treating all as damage is worse, since a quota can hit every replica at once. The
replica now allocates a temporary file of the database's size plus 64 MiB. If that works, the error was no shortage, and
it stops and repairs. The margin is there because closing the connection deletes the WAL and frees its space.
