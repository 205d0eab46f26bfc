# A ledger and shards, not two-phase commit

## Problem

An update covers up to 500,000 tags on many shards, and must become done on all of them or none, while its lease may
expire at the same moment. A record cannot be taken out of trained weights, so a half-accepted update is a wrong model.

## Options

| Option | Cost per update | Failure behaviour |
|---|---|---|
| One Raft group for everything | One entry | One core for 80 billion tags |
| Leases per shard, two-phase commit | A prepare and a commit entry on each shard, two round trips; renewals × shards (4,000 × 192) | A prepared shard blocks takeover while the coordinator or any other participant is down. A late abort or commit can hit a later claim, the fault that Jepsen found in Kafka's transactions. |
| **One ledger orders accept against expire; shards follow** | One ledger entry; one batched entry per shard | A shard that is down delays only its own tags |

These costs are counted, not measured: we did not build two-phase commit, because it loses on both columns. The price of
the ledger is that "accepted" and "saved" are separate moments, and that one group sees every accept.

The ledger stays small because it never handles tags. A shard numbers its grants per session and signs the count, so an
update is a few ranges, and overlap is a comparison of two integers in the usual case.

## Decisions made while building it

- **A session id is the ledger position of its opening.** A shard then tells "not known yet" (id above its position)
  from "expired" (id at or below it, and absent) with no table of dead sessions. The ledger forgets them too. The original
  plan had the id name one of several ledger groups; one group reaches the accept rate, so that was left out.
- **Leases start only inside a tick.** The first sketch gave `OpenSession` its own entry. The next tick would then have
  charged the new lease for time before its request was sent, cutting a confirmed lease short by up to one tick.
- **Renew before expiring, within one tick.** Both orders are safe. This one favours the healthy client.
- **Only acceptances are stored.** Both rejections are stable by themselves, since expiry is final and accepted ranges
  only grow, so a retry recomputes the same verdict.
- **One progress counter.** The client changes it when it finishes a batch, holds nothing or is blocked. The ledger needs
  no idea of which.
- **SQLite holds only what grows.** Sessions and feeds are one checksummed value, written in the same transaction as the
  new rows and the applied index (etcd's 3.5 data loss came from saving that index separately). Rows are written at
  checkpoints, since the Raft log is the write-ahead log. SQLite has no checksums, so each value carries one.
  At first every SQLite error but a full disk counted as damage. A checkpoint opens a connection, so a process without
  free file descriptors quarantined an intact ledger, and load exhausts them on all replicas at once. A code review
  found it, and a test with `RLIMIT_NOFILE` at 0 reproduced it. Shortages and lock timeouts now leave the data in place.
  Since 0.3.0, older rows [move to segments](ledger-segments.md).
- **The topology is not part of the initial state.** A node added later has a newer topology in its configuration and
  would have replayed the log from a different start. The first leader commits it instead.

## Lease takeover: what other systems got wrong

| Report | Lesson applied |
|---|---|
| etcd #9888: each election restarts lease timers | Time is a replicated counter. A new leader continues it. |
| etcd #15247: a leader stuck in fsync renewed and later revoked leases | A renewal is confirmed only by its commit, and time advances only by commits, capped per step. |
| etcd #11456: a lock granted after the lease had expired | The lease does not protect anything; the ledger's verdict does. |
| etcd #9360: mass expiry stalls everyone | Expiry is one event per session, whatever it holds. |
| Flower #7282: a heartbeat revived a removed node | Renewal and expiry are steps of one state machine. |

## Which waiting records are taken over at once

The first plan had every client follow a per-shard cursor of all ended claims, which costs claims × clients. A contested
answer instead carries the claim's log index, and the client watches only those ids. That covers only
the records that it has asked for. The others are found through [a filtered list of freed tags](takeover-of-unasked-records.md).

`spec/claims.pml` checks the protocol for 3 sessions and 2 shards (13,751 states), and finds each of four planted bugs.
