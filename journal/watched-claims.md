# Watching claims without repeating them

**Problem.** Each poll of a member listed all claims that it waited for, and each poll of a gateway listed all of its members'. Eight members at their
limit of 262,144 ids made that request exceed the 16 MiB frame. The same poll tells the gateway who leads, so the shard became unreachable for
everyone. The limit per member had been the cure for one such member, and left the cause.

| Option | Why not, or why |
|---|---|
| Truncate or page the list | The shard still checks every id up to four times a second, and a takeover waits for its page. |
| Keep each gateway's set at the shard | State per gateway on a leader, which needs its own limits and expiry. |
| Mirror all open claims at the gateway | One member may hold 500,000 per shard. |
| **Stream all ended claims, and ask about each new id once** | Chosen. Only this one was built. |

At 200,000 records per second about 200 claims end per second, so the stream is a few kB. Its cursor is the ledger position, which is equal on all
replicas. The single check covers a claim that ended before it was watched; after a gap in the stream, all ids are checked again. A poll has about
16,384 of them at most, shared equally among members. A member likewise sends only additions and removals, and all ids to a gateway that lacks its
previous poll. An ended claim is repeated until the member removes it. Forgetting it at the reply, as before, would lose it with that reply.

With the frame no longer the limit, the gateway's memory was, at about 400 bytes per id. Beyond 2²⁰ ids in all, a member gets only 1,024 watched,
and otherwise claims again every 8 s. With the eight members, another one now trains, and each gateway takes 530 MiB.

## A member's own freed tags

A shard left out freed tags that only their holder's member had registered, on the assumption that nobody else could take them. But that member's
other machines can, and they never heard of them: a violation of P4. Listing these tags to everyone would have made every member search for every unique
record. The shard now lists them by member, and the gateway gives each member its own. A page with nothing for a member no longer ends its poll;
before, every expiry that freed a tag did so for all members, only to advance a position.

## Measured

`python benchmarks/notice_traffic.py`: 60 simulated members, 6 shards, 90 s, a kill every 9 s. The runs are deterministic.

| Requests; their bytes | Before (1467926) | After (9993d6b) |
|---|---|---|
| Gateway to registry, `WatchGroups` | 362; 213,934 | 365; 64,667 |
| Gateway to shard, `ListFreedTags` | 434; 24,253 | 243; 13,580 |
| Member to gateway, `WatchRecords` | 406; 82,502 | 363; 76,208 |
| Longest takeover | 14.75 s | 14.75 s |

I expected more from the members' polls. But most of their bytes are field names, and about 180 of them are the 25 s timeout. The longest
takeover matches the 15 s over which a gateway tells members of freed records that they have not asked for; that is unchanged.

In one `crowd` run with 1,000 members and 18 shards at commit c5fbafd, on two cores shared with the clients, three gateways took 0.14 cores in all while training. This path's handlers,
without the transport, had 29 of their 291 py-spy samples, and 22 of three registries' 898. The same was not measured before the change, nor with 4,000 members.
