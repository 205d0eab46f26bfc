# K85: A mass reconnection cost healthy leases

First seen in a benchmark on an overloaded host. A model that checked recorded histories reproduced it, with all servers on one oversubscribed core and every gateway restarted.

**Cause.** Ledger time ran on while 4,000 TLS handshakes queued for longer than a lease. It also ran while no gateway was up at all.

**Fix.** A member's silence counts only while it could have been heard. The leader's clock stands still while no gateway polls it. Each renewal that arrives after half of its lease
shows that others are queued, and pauses the clock for 1/300 of a lease. Only the leader's ticks change, so no replica computes anything differently.

One member must not stop the clock with its many sessions. The first version therefore counted each member once per half lease. That saved 4,000 members in two of two runs, where the old code lost 1,335 and 1,034 leases.
But the original case has four members with 1,000 sessions each, and still lost 455 and 497. Now a member only never counts twice in a row, and that case lost none in its one run.

A model testing that version stopped the clock for good: twelve members past their progress timeout repeated renewals that were refused. Now a renewal counts only if it has extended its lease by over a half.

**Tests.** The last six of tests/simulation/test_lease_scenarios.py. Two of them are expected to fail, for the limits below.

**Cost.** A dead member's lease expires later during such a storm, by the storm's length and up to a fifth of a lease. Two members with many sessions that always renew late can slow every expiry.
Below ten overdue renewals per second the clock only slows down, so servers that complete fewer handshakes can still lose leases.
