# Gateways

## Problem

With 4,000 production clients on 139 shards the servers used 7.9 cores for 103,000 records/s. The benchmarks had never shown it, because their
clients sent no watches and no freed-tag polls: 556,000 pairs of a member and a shard made 37,000 polls a second. One event loop served the
WAN and ran Raft, so a mass reconnection stalled consensus, and three relays, two overload layers, threaded handshakes and a lease clock
that stops had grown around that. The clock hold delayed a takeover by 60 s when members merely joined. A member had to reach 184 addresses,
and on a 5 Mbit/s uplink it resent its registrations for ever.

## What a gateway does, and what we chose against

**Forwarding.** The gateway decodes four fields of a request, skips the rest, and sends the same bytes on with the member's identity as a prefix.
It has no task and no timer per call: one sweep every 0.25 s handles all timeouts.

**At most once.** The first sketch let the gateway resend a call after a change of leader, to save the member a round trip. Then one call at
the member can be two at the shard, and the late copy can win tags that no recorded history explains; an error after an uncertain first attempt
would also need rewriting. So the gateway reports an unknown outcome, the member repeats, and the gateway only holds requests that it has not sent.

**Leaders by subscription.** Per-call hedging, as servers use it, costs work per waiting call in a failover. Instead each registry process tells each
gateway which groups it leads, in one long poll that returns at once on a change. The highest term among the processes that still answer wins.
Nothing is remembered, so a forced recovery that lowers a term is harmless.

**Unreachable.** At first a gateway said so 2.25 s after a group lost its leader. On an isolated node that held the leader, the leader first needs 1 to 2 s
to step down, and the simulated stall was over 3 s. Now a gateway that hears no majority of the voters does not wait for an election.

**Silence moves nobody.** On a lossy link every gateway is silent now and then, and closing the connection would throw away what is being sent.
After 1.25 s the member pings another gateway, and moves only if that one answers first.

**Progress frames instead of refusals.** The old queues refused a request that had waited 2.5 s, because its caller would time out; the refusal
cost its bytes and its position, which needed further rules. The gateway now names the calls that it holds twice a second, and the caller's timeout
restarts. That removed both overload layers and all 19 admission settings. What stays is a bound on held bytes.

**Queues per group, not per process.** A change of leader then moves no queue, and one slow shard blocks no other. Claims that wait for the ledger's feed
bypass the queue: with 300 of them a bystander's claim had taken 952 ms instead of 12. The backoff for losing claims stays in the registry, since only
the answer shows that a claim lost.

**One stream.** A member has one long poll with all claims that it waits for. We rejected pushes with subscriptions: a poll repeats its state, so a
move to another gateway needs no protocol, and a slow link pulls the next page only when it has the last. The gateway asks each process about the union of its
members' claims, in the subscription that it has anyway. With freed tags woken in stages of two per 0.1 s, 17 of 20 members raced for the same
tags, because the stages were shorter than the two caches in front of the list; with one per 0.5 s it is at most 4.

**No batch messages.** We expected uvloop to merge the writes of one iteration. A profile of the crowd showed 45% of a gateway's time in `write`, one system call
per frame. Frames of an iteration now share a write, and a renewal waits up to 25 ms for company. That serves every message, so the batch requests
of the two relays were deleted without a successor. Its gain was not measured alone.

**No cache of done answers.** It would make the gateway decode every claim, and put stale answers one restore away from a skipped record.

**Mass reconnection.** The first failover run with 4,000 sessions lost leases: reconnecting took 28 s. Two causes, found by reading the phases' times against the cost of a
handshake (2.6 ms on each side). Members never came back after a fault, so six faults had piled them up on one gateway. And a member whose handshake had queued for 3 s probed the
other gateways, as did one that waited for its second connection, which multiplied the handshakes. Members now return to their first choice within 30 s, and wait 10 s for
a handshake with the gateway in use. The price is that a member which first connects to a paused gateway waits those 10 s.

The next run lost no lease, but 53 handshakes timed out after 45 s. We had deleted the old acceptor's duplicated listening sockets, expecting libuv's one accept per
iteration to pace a storm nicely. On a gateway that is saturated, iterations are long and that is a few connections a second. It now accepts 32 per iteration.

## What stayed

The ledger's followers still relay a shard's feed when the shard cannot reach the leader. Without it, `cut_ledger_leader_from_shard` misses P4 for as long as the partition
lasts. A gateway cannot take that over: whoever carries the feed can mark tags done, and gateways have no such right.

## The upgrade

Old credentials list no gateway. A gateway takes over the address of its node's store, which every member could reach, and the store moves. An aggregator's address
would have moved nothing that holds data, but members never needed it, so firewalls may not allow it. The change goes through the ledger like any other
change of topology: a topology written offline could lose against one that the cluster had made meanwhile.

## Checks that the move had weakened

- The simulator's prober asked every replica, to catch a deposed leader that answers. Behind a gateway it could no longer reach an isolated one, and the
  planted bug went unnoticed. It now poses as a gateway with an outdated view.
- The P4 check counted a claim of unknown outcome as a takeover, even if its session later found the tag contested. Gateways report such outcomes more
  often, which hid a planted 50 s delay. The check is stricter now.
- A renewal now crosses two links. With half of the frames lost on each, a 1 s lease did not survive attempts every 15% of the lease; they now start every 3%, about as
  often as the hedges that they replace.

## Measurements

| | Before | With gateways |
|---|---|---|
| One member with 100,000 records at 1 Mbit/s, 300 ms and 2% loss each way (`benchmarks/slow_link.py`) | No record tagged in 600 s; 59 MB sent | 107 s, 1.203 bytes sent per useful byte, IP headers and retransmissions included |
| Crowd, first run, on a machine at load 40: cores at the full 200,000 records/s | 7.9 at half of that rate | 6.4: registries 5.5, gateways 0.7, stores 0.2 |

The polls were not the whole cost, as we had guessed. What remained was the fixed cost of 950 small claims and as many event entries per second, each with its own
sends, thread wake-ups and syncs on three replicas.

## The crowd with and without gateways

`bodega bench --scenario crowd` against `python -m experiments.direct_members`, in which a member connects to leaders and stores on demand and holds one merged
long poll per registry process. Commit fcad7c1, an otherwise idle 32-core machine, 4,000 clients, 139 shards, one run each. Both trained the full 200,000 records/s without a violation.

| | With gateways | Without |
|---|---|---|
| Server cores | 5.05 | 10.2 |
| Of those: registries, gateways, stores | 4.07, 0.67, 0.29 | 9.62, 0.06 (unused), 0.49 |
| Claim p50, p99 | 7 ms, 34 ms | 648 ms, 2,110 ms |
| Until 99% of the records are registered; the clients join over 90 s | 95 s | 179 s |
| Cores of the load processes | 4.05 | 8.48 |

The hop costs 0.67 cores and saves the registries 5.5. We did not profile the direct run, and any handshakes in it cost this host 3 to 9 times the usual.

## What the hop costs under steady load

`bodega bench --server-cpus 0-5 --client-cpus 8-19`, three alternating runs on the same kind of machine.

| | Commit 4c48f5f | Commit 416e5a5 |
|---|---|---|
| Million records/s | 4.01, 4.92, 4.51 | 3.94, 3.86, 4.26 |
| Server CPU-s per million | 1.34, 1.05, 1.15 | 1.39, 1.40, 1.26 |
| Of that, gateways | | 0.26, 0.26, 0.24 |
| Claim p99 at half load, ms | 21, 19, 21 | 23, 24, 22 |

Join storms became worse for bystanders: a p99 of 340 and 699 ms at fcad7c1, against 128 and 136 ms recorded for 4c48f5f on another day. The cause is not known.

## Failover at peak load

`bodega bench --scenario failover --server-cpus 0-5 --client-cpus 8-23`. Both later commits precede the two reconnection fixes above.

| Commit, machine | Result |
|---|---|
| 4c48f5f, idle | Stalls of 2.9 to 12.3 s; reconnecting took 61 s; no lease lost |
| 416e5a5, idle | A load process crashed. A reproduction showed the load generator submitting one offset twice, which is fixed. |
| fcad7c1, shared | Stalls of 1.8 to 11.5 s; reconnecting took 50 s; all 3,999 bystanders' sessions ended |
| fcad7c1, idle | Reconnecting took about 19 s; the load had not settled 165 s later, with 30,740 retry warnings. Not explained. |

A load process closes all its sessions and cancels its submissions once one lease expires. The shared run therefore does not tell how many leases expired. Its check also
reported a model and done counts that differed from the clients' logs, as cancelled submissions would cause; we did not confirm that.

With both fixes, every run ended without a violation and without a lost lease. Other cores of the machine were busy in all of them.

| Server cores | Stalls in the six faults | Reconnecting, rebalancing included | Longest claim meanwhile |
|---|---|---|---|
| 9, beside the test suite | 2.4 to 7.7 s | 22 s | 2.2 s |
| 6, commit 9a78e64 | 2.3 to 8.4 s | 17 s | 10.1 s |

The load is an open loop at the measured peak, so a fault's backlog never drains and each later fault starts with a longer queue. That probably explains why the stalls grow
from one fault to the next; we did not test it.
