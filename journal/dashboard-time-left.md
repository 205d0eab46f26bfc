# The dashboard's time left

[K503](k503-time-left-as-a-range.md) replaced the single estimate below with a range.

**Problem.** A model testing the dashboard saw 165 s when 364 s remained, with files of 24,000, 8,000 and 8,000 records. The page divided all remaining
records by the sum of all rates, as if any member could train any record. One slow joiner also made both figures unknown, and an outage lowered the rate for a minute afterwards.

## Options

| Option | Result |
|---|---|
| Shards count the remaining records per member | Not built. It needs a lookup of the registrant for each saved tag, and new replicated state. |
| Each client reports its own time left, as `bodega train` prints it | Not built. That figure assumes that the client trains every shared record itself, so n members with one file would give n times the truth. |
| Each renewal reports the client's exclusive and shared records | Chosen. It needs no request and no log entry: the ledger's leader keeps the last report per session in memory. |

A member trains at least its exclusive records, and at most those and its shared ones. The time left is the least time in which the members train the
remaining records within those bounds. What exceeds all upper bounds is reported as waiting for members that have left. A member without a report has no bounds, so without any report the estimate is the earlier one.

An interval between two updates is left out of a rate if over a tenth of it was an outage. Leaving out every interval with an outage would let a few elections keep a member with ten-minute tasks unmeasured.

**A wrong guess.** To measure a member before its second update, the first version reported the records that its tasks had taken. Tasks read far ahead, so that count rises in a few large steps.
The joiner below stayed unmeasured for over 100 s, and the page said 0 s when 31 s remained. The report now counts trained records.

## Measurements

One run each, with real processes on four cores, three runs at a time. The dashboards of 0.4.0 and of this change watched the same cluster. Times are in seconds.

| Run | At | True | New | 0.4.0 |
|---|---|---|---|---|
| 24,000, 8,000 and 8,000 records, 160/s each | 30 | 125 | 125 | 58 |
| | 50 | 104 | 108 | 40 |
| | 101 | 54 | 54 | 54 |
| Two members at 100/s with 8,000 own and 12,000 shared records. At 30 s a third joins with 3,000, at 20/s and 2,048 per update. | 60 | 122 | 84, "leaves out 1 member" | unknown |
| | 70 | 112 | 113 | unknown |
| | 131 | 51 | 57 | unknown |
| Two members at 100/s with 2,000 own and 24,000 shared records; two of three registries paused from 45 to 90 s | 101 | 87 | 90, at 192/s | 272, at 65/s |
| | 141 | 47 | 47, at 194/s | 86, at 109/s |
| 9,000 and 3,000 records at 100/s; the first member runs 0.4.0 | 30 | 62 | 66 | 35 |
| The same with new members, and servers of 0.4.0 | 30 | 62 | 34, "may be too short" | 34 |

The first and third run used the first version of the report, which differs only before a member's rate is measured from its updates. Every run ended with "finished".

## Limits

- A joiner is left out for its first 30 to 40 s, with the default lease.
- A client learns that a shared record is done only when it claims it, so upper bounds are too high until then. A departed member's records may thus count towards the time left until the others have tried their shared ones.
- The bounds do not say who shares with whom. If only slow members share a set of records, the estimate can be too short.
- The page does not name the departed members, and cannot tell their records from declined ones.

**Tests.** tests/cluster/test_forecast.py.
