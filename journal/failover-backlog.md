# The backlog after a failover

**Problem.** With 4,000 sessions near the peak rate, a failure stalled claims for 5 to 29 s, although elections end within 1.5 s. The goals were 4 s, and 5 s for 4,000 reconnections.

**Method.** Every process logged once per second its CPU time, loop lag, handshakes, disk reads and errors, and members logged why they opened each connection.
Six servers had a core each and the load had six. Other work shared the host: the peak of one build varied from 1.1 to 3.1 million records/s. Each figure is one run, so the counts are better evidence than the stalls.

## The benchmark was too easy

- Each free session drew its next arrival in advance. With 4,000 sessions, a new rate began 2 to 5 s late, after the fault.
- Sessions that had left a stalled shard or a failed gateway did not return for minutes, so the next fault there met a fraction of the load. They are now put back between faults.

## Causes

| Cause | Evidence | Change | Effect |
|---|---|---|---|
| Members replaced standbys and returned to their gateway within 15 s | About 3,400 handshakes of 4 ms for one kill. Gateways went from 15% to 40% of their server's core. | A member that still has a standby waits up to 0.07 s per connection of its gateway | 150 handshakes/s during the backlog became under 10. The kill's stall went from 7.2 and 3.1 s to 2.7 s. |
| The listener limited accepts, not handshakes | Iterations of up to 4.3 s. Members took their new gateway for silent, and made 4,191 further handshakes. | Four handshakes per iteration, or 64 per second | Iterations of at most 0.3 s, and 0 to 590 further handshakes |
| The fair queue ordered each round of claims by size, and a loading leader refused the oldest after 1 s | The shard served after 1.8 s, the mean wait was 0.4 s, and the longest 3.6 s | All claims are charged alike, and wait 4 s for the load | Kill 2.8 to 2.1 s; pause 3.7 to 3.5 s. That is within the noise. The same run found the next cause. |
| A cold voter wins if its log is ahead of the successor's. Its prefetch yielded to the load that its disk reads caused. | A stall of 12.2 s. With a successor forced to be cold, the prefetch ran at 10 MB/s. | Each disk read of a lookup buys 32 KiB of prefetch, without a pause | 240 MB in 2 s. Pause 8.6 to 4.0 s; partition 4.2 to 2.9 s. |
| A killed leader resets its connections before its followers miss it, so every gateway believed that it alone was cut off | All reported `no_route`, and the members' search made 2,513 handshakes. The stall was 4.8 s. | Without a connection, the followers must confirm four times instead of twice | Kills then took 1.8 and 2.3 s |

Larger prefetch steps alone, with the merges and pauses between them, gave 6.3 s against 3.3 s, in a run in which all servers were slow.

## Results

| Longest wait, s | Server: kill, pause, partition | Site: kill, pause, partition | All reconnect |
|---|---|---|---|
| 0.4.0 | 29.2, 6.6, 17.0 | 15.9, 11.7, 10.9 | 12.6 |
| Without the last change | 4.0, 2.8, 2.9 | 2.4, 2.2, 2.7 | 7.2 |
| All changes | 1.8, 2.8, 3.5 | 3.0, 3.3, 3.1 | 8.1 |
| All changes; nine servers, and three cores for the load | 2.3, 2.6, 4.7 | 2.7, 2.3, 2.4 | 10.7, bound by the load's cores |
| 0.4.0 again | 5.0, 3.1, 4.1 | 6.9, 2.7, 4.3 | 7.6 |

No lease was lost. Just before the 4.7 s, all nine servers had been nearly idle for 1.9 s with claims waiting, probably for their shared disk.

## Costs

- **A second failure.** The first version also delayed members without any standby, by up to 30 s. In a rolling restart of three servers, the third stop would then need every handshake at once, so such members do not wait.
  A site's kill 21 s after a server's kill in another site stalled for 3.0 s, with 290 handshakes/s. A pause 23 s later stalled for 4.1 s.
- A recovered gateway needs over 2 minutes to get all of its members back.
- Claims take turns by count, so a member with large claims gets more tags from a saturated shard than one with small claims.
- A gateway whose connections to a live leader are refused reports that 0.5 s later.

## The cost of a handshake

A handshake takes 3.7 ms of a gateway's CPU and 4.9 ms of a member's. In memory, by side:

| | Server, ms | Member, ms |
|---|---|---|
| Full | 3.1 | 3.2 |
| Full, issuing a ticket | 3.6 | 3.4 |
| Resumed | 3.4 | 2.8 |

So session resumption gains the server nothing: it keeps the key exchange, for which this host's OpenSSL policy prefers P-384. The group remains [the host's choice](scale-reconnection.md).
A gateway that shares one core with a busy registry gets 45% of it, so six need 5.5 s for 4,000 handshakes before any claim, and nine 3.7 s.

Not built: a campaign at the leader's connection reset, which would save 1 s after a kill only; and a claim's age on the wire. Without it, a claim that has lost 1.25 s at a paused gateway joins the end of the shard's backlog.

## On 32 idle cores

In three alternating runs with nine servers, the longest stall was 3.6, 4.6 and 4.4 s, against 31.5, 8.4 and 14.9 s for 0.4.0, at a load that was a quarter higher. Kills and pauses gained.
Partitions did not (2.9-4.6 s against 2.4-4.7), and neither did the mass reconnection (6.1-6.9 s against 6.1-7.6).
