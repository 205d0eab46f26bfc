# K503: the dashboard's time left was wrong severalfold

**Found by** a model testing the dashboard. It showed 23 s when 146 s remained, and 99 s when 14 s remained. A lower bound of the stranded records was stated as exact.

**Cause.** Members report how many records they share, but not with whom, and they count a shared record until they have tried to claim it.
[The estimate](dashboard-time-left.md) took the best assignment for the real one. It also spread one member's excluded records over all, and added up processes that read one file.

**Fix.** Both figures are ranges, from the same reports.

- The upper end lets each session train all of its shared records itself. It is missing while a member tags or has no rate.
- The lower end is the best assignment of the records that live members certainly hold. Ended sessions' last reports bound the rest.
- Both ends allow a tenth for the error of a rate.

| Run, once each with real processes | At | True | Range |
|---|---|---|---|
| A fast pair shares 20,000 records, and a slow pair 4,000 | 40 s | 66 s | 16 to 172 s |
| | 67 s | 39 s | up to 81 s |
| Most of one member's 80,000 records are excluded | 41 s | 82 s | 56 to 104 s |
| A pair shares 16,000 records, and a third member is killed | 40 s | 45 s | 40 to 136 s |
| One member has two processes on one file | 40 s | 44 s | 38 to 96 s |
| Members with 9,000 and 3,000 records, the first of 0.4.0 | 40 s | 53 s | 47 to 57 s |

**A failed attempt.** The first version took every ended session for a departure. A client replaces its session after an exclusion, so the page warned of stranded records. A session that is replaced within one sample no longer counts.

**Cost.** With n members on one file, the ends differ by a factor of n or more. After a member with shared records has finished, the page says that some records may be stranded.

**Limits.** The range assumes the current rates. Its lower end can be too high if a trainer declines many records. If a session ended before the command started, it can also be too high with many local duplicates, or if that session's member is connected again with other records.

**Tests.** `tests/cluster/test_forecast.py`.

**A regression.** The first version only added to the records that ended sessions had left, so one stop and resume kept a warning for the rest of the run; a model testing the dashboard found that.
A member that returns now counts as holding its records again, which is wrong if it returns with other files. `test_member_that_resumes_strands_no_record` shows it.
