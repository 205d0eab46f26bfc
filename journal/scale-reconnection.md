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

## Handshakes in front of claims

A trace of every probe claim over 1 s showed two kinds of stall. The election's lasted 2 to 3 s. The long ones, 13 to 14 s, began
3 s after a killed node had come back: it was made leader again, and the probe's handshake queued behind those of 4,000 clients.

| Option | Verdict |
|---|---|
| A cheaper key exchange | The group is the host's policy. Session tickets keep the key exchange, and resuming without it gives up forward secrecy. |
| Pace handshakes on the event loop | It already was paced, at 16 per iteration, which is 50 ms of each. Fewer would starve them. |
| A separate port for peers | A second address in every topology and firewall. An ALPN name in the ClientHello does the same without. |
| Handshakes on threads of low priority | Built. Neither asyncio nor uvloop can hand over a finished `SSLObject`, so `tls_stream.py` at commit 4c48f5f drives `ssl.MemoryBIO` itself. |
| Reconnect before leadership returns | Built. Clients redial a broken connection at a random time within 20 s, and a process declines to be the preferred leader while its connection count grows by 1.5% a second. |

I first wanted to use the rate of handshakes as that signal. But idle connections are closed, so 4,000 real clients make about
20 handshakes a second for ever, and leadership would never have returned. Relative growth cannot last.

The last two went in together: the stalls after the two kills fell from 3.1 and 13.9 s to 4.0 and 3.7 s, and the probe's stall in the mass
reconnection from 35 to 5 s (one run each, on a shared machine, at peaks of 5.9 and 4.4 million records/s). Rebalancing takes 26 s instead of 13.

**That cost leases.** With handshakes below claims in priority, and a machine at half speed, the reconnection took 38 to 67 s and over
3,000 sessions expired, in three runs of three. A client that waits in the server's own queue is healthy, so the ledger now holds
its clock while its connection count grows and is below its session count.

| Attempt | Reconnection | Leases lost |
|---|---|---|
| A hold of at most 20 s, chosen to stay within P4's 30 s | 67 and 73 s | 3,357 and 3,312 |
| 60 s, and normal priority for handshakes in the ledger's processes | 70 s | None, but those loops got 0.15 cores and the ledger lost its leader twice |
| 60 s alone. Kept: for those clients the service is down, and an outage expires nobody. | 82 s | None |

At first the hold began whenever connections grew while any session lacked one. Members that join after 400 have died meet that test too, so it now
begins only if most sessions lack one. Before that change the stranded scenario's takeovers took up to 6.7 s under churn and 95 s for 125,000 claims each, and
after it 0.6 and 31.5 s, but the first run also shared its cores with another benchmark.

So on one machine, with nine processes on six cores, the whole reconnection is slower than before these changes (30 s, on a day when the host was
faster). On separate machines a connected client no longer notices it. A thread's niceness counts only within its process here,
because each server has its own session and the kernel's autogroups share the cores between sessions first.

## Retries as the load

At 2 to 3 million records/s, well below the peak, a stall of the machine of about 1 s turned into an outage of minutes. The profile had 41% in
libcrypto, and the two key services, which had no work, used 1.6 cores. The ledger leader's loop ran one iteration per second.

- A call without a known leader refreshed the topology from three registries with a 2 s timeout, then from the key services, then from the
  aggregator. Each of those was a new handshake. A refresh now waits until a call is 2 s old, prefers connected processes, and turns to
  other roles only without any connection to a registry.
- Each slow call was hedged every 0.5 s, although no election ends within 1 s. Clients now wait 1 s, and back off from 50 ms, not 10.
  The shards' feed keeps a short delay: with 1 s, it never caught a ledger leader that changed every 3 s, and a simulator scenario failed P4.
- An upload's slow third copy reset its connection after 2 s, even in the middle of a handshake. It now does so only if bytes are queued.
- libuv reads every ready socket in one iteration, and a shard evaluates one batch per iteration, so a burst of retries cut the claim rate
  to 16 a second. A process now starts at most 128 requests of members per iteration. Peers are not counted.

Together, and not measured one by one: offered 8 million records/s, the cluster served 3.0 to 3.8 million and kept its leaders. Before, it
served almost nothing at 3 million.

## The election itself

- A tick was `sleep(0.1)`, which on a loop with iterations of 100 ms takes two or three times as long, and so did the election timeout.
  Up to three missed ticks are now made up.
- A follower answered a hedged claim with the old leader's name until its own timeout, so the client learned the outcome up to a hedge
  delay late. It now holds the request once it has missed two heartbeats.
- A new leader loads its filters and its claim table side by side, and no longer with one call to a thread per run and per million
  rows. For 2 to 6 million rows that took 0.2 to 0.8 s in seven elections, but 2 to 8 s in seventeen, which
  [huge pages](scale-latency.md#huge-pages) explained.
- A claim that was refused, because the queue was full or it had waited 2.5 s, queued anew, so under overload some members lost that lottery many
  times in a row. A retry now keeps the refused request's position. I did not measure this alone.

Under a mass reconnection the ledger's processes ran 5 iterations a second, so 128 requests per iteration is fewer than the renewals alone. A
floor of 3,000 requests a second did not help (a stall of 89 s against 61 s, one run each), and I dropped it. Removing the limit made no
difference to the hot-tags scenario that I could tell from noise (race p99 639 against 379 ms).

Processes of its own for the ledger, which help on separate machines, did not help on one: stalls of up to 27 s, in a run that I stopped early.

Not tried: a claim table that followers keep warm (it triples that memory), and a campaign as soon as the leader's connection is reset,
which helps only after a kill.
