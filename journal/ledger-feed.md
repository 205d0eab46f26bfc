# One feed per process

## Problem

Each shard's leader polled the ledger by itself, 600 times a second in all. Every opening or expiry of a session is an event for every shard, so it cost
an idle shard a log entry and a sync on three replicas: 417 syncs with 139 shards. While a shard waited for a claim to share its round, it did not read
the feed, so that wait could not exceed 0.5 s without delaying takeovers.

## Options

| Option | Verdict |
|---|---|
| The ledger pushes notifications | Rejected on paper. It needs acknowledgements for trimming and flow control, and a timer to notice a lost leader. Together those are a long poll. It would save at most half of 24 messages a second. |
| Every replica of the ledger serves the feed | Rejected on paper. Events are final, so it is safe, but only the leader can trim the feed or tell a lagging replica from a restored one. |
| Shards learn of a session from a signed lease in its first claim | Rejected on paper. A shard must still hear every expiry, or it would grant to a dead session whose tags nobody frees. |
| **One long poll per process, with a second cursor** | Chosen |

The poll ends at the [batch interval](batch-interval.md), or at once for an expiry. A request that needs an event sooner, such as a new session's first claim, replaces it
by a poll that does not wait. With twelve processes the ledger answers 28 polls a second, not 600.

The second cursor separates what a leader has *read* from what its shard has *saved*. The ledger trims only by the second, so a new leader reads
the rest again. The leader can then buffer events and still see every expiry at once:

| Event | Gets a round of its own |
|---|---|
| An expiry that frees tags on this shard | At once |
| Any event that a request waits for | At once, or within 20 ms on a shard that is busy with claims |
| An acceptance | After one more interval without a claim; at once on a shard that has been idle for 2 s |
| An opening; an expiry without claims here | After 15 s without a claim |

The price is that an acceptance that nobody waits for is saved up to 1 s late, where it was 0.05 to 0.75 s. The `ledger_position` metric of an idle shard
lags by up to 15 s, so the audit uses `read_ledger_position`.

## The 4 s without events

In the [231-machine run](full-size-run.md), 53 and 88 shards got no events for 4 s when the ledger's leadership returned to a process that had been cut off or restarted. The
guess was that the new leader had not applied its log. That cannot be the cause, because the other shards were served.

A plain return of leadership in the simulator delays events by at most 0.15 s, for outages of 1.6 to 15 s. The gap appears when one shard leader's connection to the returned
process stays dead a little longer than the others, as TCP's backoff makes it after a partition: **3.75 s**. The followers redirect to the new leader, which gives the
error that was logged, and the attempt there is lost. The feed turned to relays only after its 1 s wait and its 3 s timeout. I could not check that
the connections of the original run were in that state.

The feed no longer has a failure detector. While the health table suspects a replica of the ledger, a poll allows any follower to relay it. The same
scenario now takes **0.45 s** (`tests/simulation/test_feed_scenarios.py`).

My first version let followers always relay. The router stays with whichever process answered, so a third of the polls of a healthy cluster went through a follower for good.

Only the ledger's replicas relay now; before, the shard's own followers did too. A shard leader that keeps its quorum but reaches no replica of the ledger gets no events until that link heals.
