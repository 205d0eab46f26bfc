# Surviving a mass join

With 4,000 members joining at once, release 0.2.0 lost 52 and 797 healthy leases in two runs. Its gateways received and refused three of every four
requests. They held the only queues, and saw neither a registry's load nor each other.

Figures are single runs on virtual machines whose speeds differ by a factor of two, so each comparison is on the same machines unless it says otherwise. "The join" is
4,000 production clients with 150,000 records each, 67 shards, three servers of three cores, and members 80 ms away.

## Credits

| Option | Verdict |
|---|---|
| A window per connection, as in HTTP/2 | A registry would need a window for each member behind each gateway. 4,000 useful windows exceed its memory, and idle ones must be taken back. |
| Two hops: the gateway grants from its own buffer, and holds a window at the registry | The gateway has a queue per destination again, and fairness is per gateway. |
| **A request for credit that is an ordinary call** | Chosen. A gateway routes it like any other. The queue is at the process that does the work, and holds a few bytes per request. |

The price is a round trip, and two more system calls at the gateway. So 64 KiB per connection need no credit, and a member's first registration is cut to fit.
A request without credit is still served, because a credit may expire on a slow link or come from the previous leader. The only refusals for load that remain are bounds of 256 MiB
on such requests, and on those that a gateway holds during an election. No run of the join reached them.

## The scheduler

A fixed share of the loop for bulk work had cost `steady --register` a third. A share of time also misses what a step causes later: the followers' work, and
the bytes that arrive 80 ms after a grant. So the scheduler controls a rate in bytes, from how late a 10 ms timer fires.

One target cannot serve both cases: ten joiners must not disturb 4,000 bystanders, but 4,000 joiners should get nearly everything. It follows the fraction of active members that have bulk work.

| A third of the join on one machine | Fast machine: million tags/s; urgent claim p99 | Slow machine |
|---|---|---|
| Credits without a rate | 1.68; 3.4 s | 0.84; 4.7 s |
| **Target 12 ms** | 1.96; 0.51 s | 0.89; 4.0 s |
| Target 2 ms | 1.75; 0.69 s | 0.66; 1.9 s |

The rate costs no throughput. At first it was adjusted only under a backlog, so a saturated process whose arrivals stayed below its rate never lowered it.

| The join, step by step | Million tags/s in the first 80 s | First batch p99 | Urgent claim p99 | Submission p99 |
|---|---|---|---|---|
| Credits and scheduler, six registry processes | 3.1 | 9.8 s | 2.3 s | |
| Nine, and standby connections postponed | 3.4 | 6.6 s | 1.1 s | 1.8 s |
| The rate adjusted after any step | 4.0 | 4.6 s | 0.84 s | 0.97 s |
| Also from the claims' duration (`experiments/scheduler_claim_duration.patch`); rejected | 3.5 | 3.9 s | 0.86 s | 1.2 s |

Two later runs, which also had the window and the retry budget below, were slower: 3.4 million tags/s each (docs/performance/overload.md). I did not isolate the cause. Three times as many
credits expired in them, probably while a gateway's scheduler held the grants. On one host that other work oversubscribed, with nine cores for the clients, four runs gave 3.0-3.5 million tags/s and lost no lease,
but the first batch's p99 was 35 s or more.

`steady --register` ran at 0.92, 0.95, 0.99 and 1.10 times the rate of 0.2.0 on four machines (two alternating runs each), and at 0.96 to 1.12 times its cost.

I guessed that a first claim waits for its session to reach the shard. A trace showed that only 5% do. The time is one commit on saturated cores, 0.14 s at the median
and 0.49 s at p99, plus a gateway that is busy with TLS handshakes of 4 ms. They would take 1 ms with the P-256 group, but the group is the host's OpenSSL policy, which Bodega leaves alone.

**The client multiplied the queue.** A registration that waited for credit counted as stalled, so each member called all 67 shards. The gateways tracked 250,000 calls, and
spent a fifth of their time checking them. Now a member keeps eight once a server has confirmed that one is queued.

## Bystanders

With bystanders, the rate also follows the claims' duration against that without bulk work. p50/p99 in ms, 1,500 sessions, five server cores, range of three machines:

| `join-storm` | Quiet | Ten joiners | And an aggressive one | Quiet again | A joiner's tags/s |
|---|---|---|---|---|---|
| 0.2.0 | 17-22/76-122 | 179-193/308-388 | 213-240/419-569 | 44-61/236-266 | 127,000-157,000 |
| Now | 16-20/45-100 | 28-35/114-159 | 31-34/84-107 | 23-25/66-75 | 38,000-50,000 |

The joiners pay for it. The last phase is new: the first quiet one ends before the bystanders begin to submit.

The claim backoff noticed only claims that won nothing. Recognising hot tags at the gateway would need work per tag. Instead the registry remembers who has just lost, and treats their next claims as bulk work.

| `hot-tags`, 1,000 sessions, p99 in ms | Quiet | Race | Takeovers | Settlement | Race mixed with own records |
|---|---|---|---|---|---|
| Without a rate | 29 | 53 | 155, 137 | 366 | 421, in 6 s |
| With it, on two other machines | 27; 36 | 43; 57 | 69, 69; 80, 206 | 277; 121 | 98; 134, in 8-9 s |

The first wave is never slowed, since nobody has lost yet. The first rule was also too wide. It marked members that repeated a few contested tags, which raised the registries' cost by 14% in a
deep closed loop, and such a claim then waited up to 18 s behind its own member's registrations. Now a loser must lose over 256 tags, and claims count as a sender of their own.

## The second collapse: retries

On one core per server the join ran for 15 minutes at 0.51-0.88 million tags/s, with full training and no election. Then one slow sync made a registry hand over its leaderships. That failed
the waiting registrations, and each came back within 0.3 s, now urgent. In the remaining five minutes the gateways never recovered, and members lost their leases. Credits bound bytes, not attempts.

Now a bulk call keeps its slack, and a member's retries to shards slow down with the number that are failing (`transport/retry_budget.py`). I repeated the run for 200 s and paused a registry
for 3 s instead: registration was back within 30 s, and no lease was lost. The 20 minutes were not repeated.

## A saturated disk is not solved

With every disk capped at 20 MiB/s the loop is idle, so the scheduler sees nothing. A registry now sizes its running bytes like a congestion window, aiming at commits of 0.3 s.

| 80 s of the join | Million tags | Elections | Urgent claim p99 | Submission p99 |
|---|---|---|---|---|
| Neither | 96 | 630 | 78 s | 53 s |
| The window | 78 | 600 | Not recorded | |
| The window at 0.12 s, and the retry budget; no lease lost | 60 | 400 | 16 s | 11 s |

The window halved the elections of the first 40 s, and no more, so it stays at 0.3 s. Processes still report their disks as slow and hand over. I suspect the
follower that a majority does not need, whose writes no commit waits for. That is not traced.
