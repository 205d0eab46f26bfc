# Taking over records that nobody has asked for

[Notices to holders](notices-to-holders.md) have replaced this design, except for tags whose holders are unknown.

**Problem.** P4 promises that a freed tag in a live client's cold queue is held within 30 s. A client watched only the claims that
had answered it *contested*, but most of its cold queue is shared records that it has not asked for. The independent check's
`cold-queue` scenario found such a record unclaimed 35 s after the expiry. A shard cannot wake the right client, because `holders`
stores "shared", not who shares.

## Options

Estimates for 4,000 clients with 6.7 million shared records each, 139 shards, and 400 expiries an hour. Only the last was built.

| Option | Cost |
|---|---|
| Claim every shared record at the start | The first client hoards them all, and strands millions. |
| Look the whole cold queue up every 30 s | 900 million lookups per second, against a capacity of 5 million. |
| Store every holder of every tag | A new index format that grows with occurrences, not tags, and a disk read and a liveness test per holder. |
| A filter of each client's queue on each leader | At least 2 B per queued record, or 54 GB, uploaded again to each new leader; 4,000 probes per freed tag. |
| Send every freed tag to every client | 16 B × 4,000 per tag, and members get tags that they do not hold. |
| **Let clients poll a filtered list of 4-byte fingerprints** | Below. |

## The design

- **Only useful tags are listed.** The leader drops those that no other member has registered, which with unique-first order are
  most, and those that are claimed again. It filters once for all clients, and only when one asks, so a takeover by watchers reads no disk.
- **No wake-up storm.** Each client polls each shard every 15 s at a random phase, and the leader checks its list again every 0.25 s.
  In the simulator, 300 clients had the same 100 freed tags queued. With that check 2 of them sent a claim; without it all 300 did.
- **32 bits.** A false match only claims a record early. With 27 billion queued records it happens 0.045 times per listed tag,
  or 0.13 times if unique records are queued too; 24 bits would make that 11 and 34.
- **Unique records are searched too.** The first member to register a tag is told "unique" and never hears of the others.
- **The position is the shard's count of freed tags,** which was replicated already. Every replica keeps the list, and saves it in
  a file beside the checkpoint. Without that file, a restart between the expiry and the poll lost the list: a planted bug now shows it.
  The list is not in the checkpoint because it only orders work, replicas may differ in it, and it seldom changes.
- **Its 2 minutes of retention advance by at most 5 s per batch of events,** so an outage does not empty it.

A long poll of 30 s would halve the requests, but a silently lost leader would then use up the whole limit.

Two races were found by reading. Records that are being registered again are in neither queue during a search, so they are claimed
instead of deferred if a search has passed meanwhile. And the leader's table has uncommitted grants, so it waits for their commit
before it drops a tag from the list.

The first filter was wrong for a member with several processes: [watched-claims.md](watched-claims.md#a-members-own-freed-tags).

## What it costs, and what it gives

[The figures](#cost-of-the-polls-in-version-010) are for one leader and one client. The
fixed cost matters most: 267 polls per second take 6 to 8% of each leader's core, which over 139 leaders is 8 to 11 cores, about what
settling 5 million records per second takes. Every client with queued records also keeps a connection to every leader, and so
reconnects after each failover. The search of 50 million records took 0.7 CPU-s with blocks of 2,048 entries, and 2.9 on a busier
host with the blocks of 128 that [shuffling](client-shuffle.md) needs.

When 400 clients with 125,000 claims each die together, the list is up to 200 MB per client and 800 GB in all. That is not within 30 s
unless most of those tags are unique or soon taken, and it was not run.

The gain is the promise, and little else. The record would have been trained in its turn, and taking it early puts a shared record
ahead of unique ones. `ClientSettings(freed_tag_poll_seconds=...)` trades the deadline for the fixed cost.

A member now sees 32 bits of some tags that it does not hold. They are pseudorandom to anyone who cannot tag offline; for those who
can, see [security.md](../docs/security.md).

## Cost of the polls in version 0.1.0

Each client polls each shard every 15 s for freed tags. `python benchmarks/client_freed_tags.py` at commit 4c48f5f measures one real leader, polled at the
rate of 4,000 clients over one connection (two runs), and the search of 50 million queued records on 139 shards (one run).

| Tags listed per shard | 0 | 5,000 | 15,000 | 125,000 | 360,000 |
|---|---|---|---|---|---|
| Leader CPU per client, µs | 220, 290 | 250, 375 | 280, 390 | 845, 1,175 | 1,875, 2,820 |
| Client CPU if every shard lists that many, s | 0 | 2.9 | 2.9 | 3.9 | 6.0 |
| Records claimed early by a false match | 0 | 67 | 168 | 1,471 | 4,104 |

By arithmetic, 4,000 clients take 6 to 8% of each leader's core while nothing is freed. If 400 clients die at once and all of their tags stay listed,
each survivor downloads 8 MB for 5,000 claims each, and 200 MB for 125,000 each. The second is 800 GB in all, so it would miss the 30 s on
most networks. Neither was run with 4,000 clients. Tags that no other member has registered, or that are taken over, are not listed.
