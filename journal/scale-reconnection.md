# Failover and mass reconnection with 4,000 clients

Everything here worked with 60 sessions (stalls of 0.7 to 2.1 s). With 4,000, each mechanism that helps one client
recover became a load that kept the servers from recovering.

## A handshake costs as much as 15 claims

A TLS handshake with client certificates takes 6.3 to 7.2 ms of CPU here for both sides together, and a server on the
separate machines spent about 6 ms on its side. The profile shows 40% in generic elliptic-curve multiplication: this
host's OpenSSL configuration prefers P-384, for which OpenSSL 3.0 has no fast code. I left the choice of group to the
host, because pinning one would override an operator's policy and turn off post-quantum groups in newer releases. So
4,000 clients cost each process 14 s or more, and no scheduling can bring a mass reconnection under 3 s. The goal became:
no collapse, and no lost lease.

## Feedback loops

| Loop | How I saw it | Change | Result |
|---|---|---|---|
| A call that timed out after 5 s closed its connection, even one still in the accept queue. The server then shook hands with dead sockets while the client queued again. | The reconnection had not finished after 160 s. In the same run a restarted node took 70 s to rejoin. | Only the TCP connect has a short timeout (5 s). The handshake gets 45 s, and call timeouts leave it alone. | 31 s |
| A renewal that is unanswered for 0.5 s also goes to the ledger's followers, which relayed each in a call of its own, with its own hedging. | Stack samples of a follower at peak load: mostly `call_leader` and `send_frame`, with iterations growing from 0.5 to 2.5 s, and then one of 19 s. | A follower relays all renewals of 20 ms in one call. | Not measured alone; it went in with [the ledger's other changes](scale-out.md). |
| libuv accepts one connection per descriptor and loop iteration, so a busy process accepts slowly. | One run took 48 s to reconnect and rebalance, and healthy clients lost their leases. | 16 duplicates of the listening socket. | 26 s, no lease lost (one run without the earlier faults) |
| A client kept up to seven renewals in flight, each hedged to five replicas and relayed again every 2 s. Five seconds of silence also closed a working connection. | Minutes after the loss of the leader's machine, its successor was still saturated, with 2,600 connections in its accept queue. No client could renew. | A client keeps its oldest and newest renewal. A follower has two batches in flight, with one renewal per session. A connection is closed after 14 s of silence; the kernel detects a dead link sooner. | The same run then finished. One run each. |
| The claim queue held more work than a call's timeout, so answers went to calls that had been given up and queued again. | One probe claim was unanswered for 103 s while every shard had a leader. I inferred the cause from the queue's size. | A request that has queued for 2.5 s is refused unrun, and the queue is 1.5 million tags, not 4. | No cure: the next run had the same stall, of 73 s. The change bounds the wait, but it was not the cause. |
| A new leader restored its claims 65,536 tags per loop iteration, and clients that retried every 50 ms made iterations long. | That stall again. A trace of the probe's calls showed "shard 4 is loading its open claims" until the trace ended. | The slices grow fourfold up to 4 million tags, and the retry delay is 250 ms. | The stall after the kill ended within 16 to 22 s, but a later one still took 60 s. |

## Two bugs in admission

The stalls of successive faults grew by exactly the time between them, so they were one starved claim, not several outages: the logs
showed each election ending within 2 s. A trace of the probe's calls showed why. One run each; longest stall of the six faults, and of
the reconnection:

| Build | Faults | Reconnection |
|---|---|---|
| Before | 48 s | 52 s |
| A follower redirects without queuing. Its full queue had answered "retry here", which kept the client away from the leader. A member below the mean cost also gets into a full lane. | 41 s | 45 s |
| And virtual time advances by one request per round. It had advanced by 1, against a cost of 500 or more, so new arrivals overtook a member's second request for hundreds of rounds, and each retry queued further back. | 13.8 s | 21 s |

## What is left

- The margin to a 30 s lease is thin. On one machine the load processes also do 24,000 handshakes on six cores, which
  real clients would not share.
- Iterations become long enough for shards to find their ledger feed stale and resign, which moves clients again.
- On separate machines a restarted node needed 11 to 15 s to start under load. My fault schedule killed a second node
  before the first had caught up, so that run had no majority and stalled for 90 s. No answer was wrong and no lease was
  lost, but it says nothing about a single failover.
- Not tried: session tickets (they skip the certificates, but not the key exchange), handshakes on another thread, and
  a separate port for peers so that they never queue behind members.

## The garbage collector

Stack samples showed young collections of 20 to 100 ms at a threshold of 50,000. I lowered the thresholds to
(2,000, 2, 1,000), expecting 2 ms pauses. The pauses were 15 to 60 ms, and came about once a second instead of every 30 s.
The threshold counts net allocations, but a collection scans every live young object, and 4,000 connections keep
replacing their timers and tasks. I reverted it.
