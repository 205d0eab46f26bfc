# K85: A mass reconnection cost healthy leases

First seen in a benchmark on an overloaded host. A model that checked recorded histories reproduced it, with all servers on one oversubscribed core and every gateway restarted.

**Cause.** Ledger time ran on while 4,000 TLS handshakes queued for longer than a lease. It also ran while no gateway was up at all.

**First fix.** A member's silence counts only while it could have been heard. The leader's clock stands still while no gateway polls it. Each renewal that arrives after half of its lease
shows that others are queued, and pauses the clock for 1/300 of a lease. Only the leader's ticks change, so no replica computes anything differently.

One member must not stop the clock with its many sessions. The first version therefore counted each member once per half lease. That saved 4,000 members in two of two runs, where the old code lost 1,335 and 1,034 leases.
But the original case has four members with 1,000 sessions each, and still lost 455 and 497. Now a member only never counts twice in a row, and that case lost none in its one run.

A model testing that version stopped the clock for good: twelve members past their progress timeout repeated renewals that were refused. Now a renewal counts only if it has extended its lease by over a half.

That left two faults. Below ten overdue renewals per second the clock only slowed down, so a slow queue still lost leases. And 40 clients that chose to renew after 16 of 30 s delayed an unrelated expiry by 4 s.
No length of the pause cures both: the first needs a longer one, and the second a shorter one.

**Second fix.** A pause is of use only when a lease would end. So overdue renewals no longer slow the clock; they stop it at the next deadline, and only while they keep arriving. A deferral that costs nothing at other times can be long:
1.5 s after each overdue renewal at the default lease, growing by 0.1 s per renewal to at most 6 s. A renewal is now overdue after two thirds of its lease. Clients renew by 0.3, so when the first lease in a queue ends, all others are past 0.7.
A leader that finds the clock at a deadline continues its predecessor's deferral. Replicas still compute the same, so this needs no cluster version.

Considered and not built: gateways report their oldest pending handshake. That measures the queue directly, but a peer without a certificate could then stop all expiries.

**Failed attempt.** A steady queue that is slower than one renewal per 1.5 s still loses leases. So the deferral was made to last 1.5 times the interval since the previous overdue renewal, if that was under a fifth of a lease.
(Twice the interval delayed a dead member's expiry beyond its test's limit.) A model testing it resumed two paused members 33 s apart, at a lease of 240 s. They looked like a queue, and a dead member's records were taken over
39.3 s after its lease's end instead of 3.3 s. And at the default lease, two members that renewed 14 sessions in turn, one per 5.5 s, kept a silent session open for at least 65 s.
A limit in seconds per deferral would not help, since deferrals chain: whatever rate counts as a queue, late renewals at that rate stop the clock for as long as they last. The change was reverted.

**Tests.** The last six of tests/simulation/test_lease_scenarios.py.

**Cost.** A dead member's lease expires later during such a storm, by the storm's length and up to a fifth of a lease. Clients that break the protocol's advice, and renew less than 1.5 times per lease, look like a queue.
If the whole cluster completes no overdue renewal for 1.5 s while its gateways still poll the ledger, the clock runs on: nothing then tells a queued member from a dead one.

**The original case fails again.** On f8dabe73, with servers and 4,000 sessions on four cores, 8 of 10 runs never had all sessions open before the gateways were killed. So did all 7 runs of 0.5.0. Most shared the machine with other load.
One run of each release logged why: 21 sessions had expired, and 206 with 0.5.0. The two runs that reached the kill lost 61 and 485 leases. Neither loss was traced, and no run of 0.5.0 got that far, so a regression is not ruled out.

**Why no deferral closes it.** The ledger sees only that an overdue renewal has arrived. A member that was queued and one whose own link was down look the same, and a field in the renewal would not separate them, since both have been retrying.
The open test needs a deferral of over 3 s. `LedgerClock` was run alone, 300 times per cell, with 4,000 members whose links each fail for just under a lease at random times. The delay of a dead member's expiry, in seconds, as median and 99th percentile:

| Such a failure per member | Today's deferral of 1.5 s | 4.5 s |
|---|---|---|
| Once a day | 0.1; 1.4 | 0.1; 5.2 |
| Every 4 hours | 0.1; 2.9 | 3.2; 25 |
| Every hour | 1.7; 11 | 94; 757 |

So a longer deferral would trade a rare lost lease, whose task is usually [recovered](task-recovery.md), for takeovers that are minutes late on poor links. Only a gateway can see its own queue. The losses on one oversubscribed core are still not traced.
