# The default lease

A short lease frees a dead client's records sooner. A long one lets a client survive a longer outage with its
unsubmitted work. `benchmarks/scale_lease_sweep.py` at commit 4c48f5f runs the production client and servers in virtual time: 8 clients
submit every 30 s and lose their connection every 120 s on average, for a log-normal time (sigma 1.2), and 4 others are
killed while a successor waits. Three seeds, 112 to 130 outages per cell. The outage distributions are assumptions; I
have no trace of real members.

| Lease, s | Kill to takeover, mean / max, s | Discarded, median outage 2 s | Discarded, median outage 10 s |
|---|---|---|---|
| 5 | 4.8 / 5.2 | 4.3% | 13.8% |
| 10 | 9.2 / 10.0 | 1.8% | 9.8% |
| 20 | 18.4 / 20.3 | 0.4% | 7.2% |
| 30 | 27.0 / 29.4 | 0.4% | 5.6% |
| 60 | 54.9 / 60.0 | 0 | 1.5% |
| 120 | 106.4 / 119.4 | 0 | 0.4% |

The takeover is 0.9 leases after the kill, because renewals come every fifth of a lease. It costs trainer time only
when the successor has nothing else to do, that is, once at the end of a run.

**30 s stays.** Nothing speaks for less: discarded work rises quickly, and 4,000 clients would renew 2,000 times a
second with a 10 s lease. After [a mass reconnection](scale-reconnection.md) clients also needed up to 31 s to
reach every server again. The data do speak for 60 s where outages of 10 s are common, and on discarded work alone 60 s
is never worse. I kept 30 s because with short outages the difference is 0.4%, while every failure drill and the end of
every run would wait twice as long.

## Two bugs that the sweep found

With a 120 s lease the history checker reported two unexpired sessions holding one tag: the successor won up to 70 ms
before the dead client's deadline. No test had used a lease above a few seconds. The ledger would still have rejected
the first holder's update, but a confirmed lease must never be cut short.

1. My first guess was that the leader rounded each tick to a millisecond. That was a real fault (a test with ticks of
   10.6 ms failed), and ticks now carry their remainder. But the sweep failed again at the same microsecond.
2. The cause was clock drift. The simulator runs clocks up to 0.2% fast, and the ledger's margin was a fixed 50 ms, so
   it covered 25 s of lease. The margin is now 50 ms plus 0.5% of the lease.
