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

## Bugs found

- When batching was added, a claim that arrived after the batch task had been cancelled, but before the leader had marked its
  term as ended, would never have been answered, and would have held its admission capacity for ever. Found by reading the shutdown
  order; watchers had the same gap, bounded by their timeout. Both are now failed in the step that ends the term, and
  a test sends a claim at each of eight steps of the shutdown.
- The model test passed without ever compacting the claim table in half of its seeds. It now compacts as a random action.
