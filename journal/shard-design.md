# The shard: what is replicated, and what only the leader knows

## The problem

A claim is a compare-and-swap on each of 1,000 tags, on three replicas, with no Python bytecode per tag. A tag's
state is spread over three places that change at different times: uncommitted log entries, open claims, and the done
index, whose lookups may suspend for the disk.

## Decisions

**Replicate the effect, not the request.** The leader decides, and the log entry holds only the won tags. Followers
append an array. Replicating requests would need the claim table, the filters and the lookups on all three replicas,
and every loser of a hot tag would write to the log. The price is that a new leader rebuilds its table before it answers.

**One event-loop step from the lookup to the proposal.** `lookup_values` is current at the moment it returns, so
nothing can change between it, the check of the session against the log tail, and the proposal. A claim's id is the
index that its entry will get, so ids need no counter and survive elections.

**Every reply waits for a barrier**: the batch's last proposal, or a read confirmation if nothing was won. That covers a
retry that sees its own uncommitted grant, and a loser that sees another's. `SessionExpiredError` waits too.

**A session id is a ledger position.** An id above the shard's position is not known yet, so the claim waits and is then
refused; an absent id at or below it has expired. The shard therefore keeps nothing about ended sessions.

**The quota and the disk check refuse only a grant.** They run inside the proposal, so a member at its quota still gets
its retries and done answers, and can always submit. Checking first was simpler, but a client whose granted claim had
timed out could then never have learned its offsets.

**Watchers are filed by the session that holds their claims.** Filing by claim costs up to 65,536 dictionary operations
per poll, and scanning all watchers costs 4,000 intersections per event batch. An ended claim has left the state, so a late
watcher cannot be told how it ended. The leader remembers released ids, up to a bound, and treats anything from before its
term or the bound as released: a needless retry is harmless, and a missed one delays a takeover.

**A stale feed resigns, with a timeout that doubles from 4 to 16 s** across terms. A replica cannot tell its own
partition from a ledger outage. In an outage leadership then rotates every 16 s, which costs one rebuild each time. A
longer cap would leave too little of the 30 s takeover promise.

**A checkpoint waits for as many new bytes as the last one had in open claims**, and at least 32 MiB. Each checkpoint
rewrites the open claims, so a fixed threshold would rewrite 130 MB of stranded claims per 32 MiB of log. An idle shard also saves after a
minute, which frees the memtable and the inputs of merges.

**The index seed is derived from the receipt key.** With a random seed per replica, the fingerprints in `holders` collide
differently on each, and the audit could not compare their digests.

## Releasing 50 million claims

| Version | How | Work on the event loop |
|---|---|---|
| First | Delete the tags from the hash table in slices; a claim that hit a released id deleted that entry itself | A lookup and a deletion per tag, and a sorted array of released ids to search meanwhile |
| Now | A claim is a range of rows, so a release is a fill | One NumPy call per claim; the background task is gone |

Splitting the ledger's event batch was no option, because only the whole batch has a position.

## Long steps with 4,000 sessions

Each shard then holds about three million open tags. Compacting or growing the claim table took one step of 60 to 80 ms, and encoding a checkpoint held the GIL
for all open claims at once, although it ran in a thread.

**Two tables during a rebuild.** A thread clears a new table, new claims go there at once, and the live rows follow in slices of 16,384. Lookups probe both meanwhile. A claim's rows are in exactly one
table, so an acceptance or a release stays one fill; building a copy on the side would have had to mirror each of them. The same mechanism compacts and grows. A claim that ends during a rebuild
is still moved, since its tags may be done, but released rows are not indexed: the new table may have granted the tag again.

My first version alternated between two tables of the usual size, which added over 100 MB of fresh pages per leader. Now the few live rows move to a small table and soon back.

**Checkpoints are encoded claim by claim** and written in parts of 512 KiB, in the same format: a MessagePack container is its header followed by its items.

**The holders' table** is emptied by a resize and refilled in slices, as after a flush. Only registrations wait for that.

Longest step in CPU milliseconds during `bodega bench --sessions 4000`, peak load included, one run each on an overloaded host that roughly doubled every time:

| Step | Before | After |
|---|---|---|
| Growth or rebuild of the claim table | 58 | 5; 38 before a thread took the page faults of most rows |
| A batch of claims, which used to include compaction | 158 | 77 |
| A checkpoint's work on the event loop | 43 | 9 |
| Applying one batch of ledger events | 27 | 54 |

So the aim of 3 ms is not met. A full batch of claims takes about 6 ms there, and the cause of its outliers is unknown. A batch of ledger events is one log entry, and its time grows with the tags that it
accepts; sorting them at that point (journal/claim-path-roofline.md) made it longer. Bounding a batch by tags in the ledger's feed would fix that.

## Bugs found

- When batching was added, a claim that arrived after the batch task had been cancelled, but before the leader had marked its
  term as ended, would never have been answered, and would have held its admission capacity for ever. Found by reading the shutdown
  order; watchers had the same gap, bounded by their timeout. Both are now failed in the step that ends the term, and
  a test sends a claim at each of eight steps of the shutdown.
- The model test passed without ever compacting the claim table in half of its seeds. It now compacts as a random action.
