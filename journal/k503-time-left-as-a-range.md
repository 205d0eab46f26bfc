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

**Limits.** The range assumes the current rates. Clients of 0.4.0 report no backlog, so their declines are not seen. Those of 0.5.0 report declines only after each task.

**Tests.** `tests/cluster/test_forecast.py`. With real processes: `tests/cluster/test_dashboard_machines.py` and `tests/upgrade/test_dashboard_of_old_members.py`.

**A regression.** The first version only added to the records that ended sessions had left, so one stop and resume kept a warning for the rest of the run; a model testing the dashboard found that.
A member that returns now counts as holding its records again (`test_member_that_resumes_strands_no_record`).

## Four cases in which the lower end was still too high

| Case | Fix | Cost |
|---|---|---|
| Trainers declined four records in five. The lower end was 682 s into a run of 152 s. | It uses the rate at which a member's backlog falls, if that is higher than its training rate. A client's report leaves out the declines of its open tasks, as the protocol had always said. | A member that tags has no such rate, and so may have any. |
| A member waited for another's claims, so its rate fell. The lower end was 175 s when 58 s remained. | That rate is measured anew once a decrease is overdue. | An idle member may have any rate. |
| A member had local duplicates, and another had left before the command started. | The unknown number of stranded records no longer counts as 0. | Such a page has no lower end. |
| A member returned with other files, which hid the records that it had left. | Those count as held again only if no record was registered between its return and the end of its tagging. | If it or another member registers records just then, the page keeps saying that some may be stranded. |

After these fixes, in a run with four members of which one was killed, the page showed 13 to 101 s when 54 s remained.

A member that returns with other files that are all registered already still looks like one that resumes; the reports have only counts. That hides records only if three or more sessions share others.

**A failed attempt.** Scaling a member's unsubmitted records by the ratio of the two rates lowered the range in runs without declines.

## The lower end is removed

A model testing these fixes saw a lower end of 484 s when 54 s remained, after a member had waited for another's declined claims.
No rate that the cluster measures bounds the time from below: a trainer may decline all of its remaining records at once, and a member that waits may continue at any rate.
The page now shows only the upper end, and the code that estimated the lower one is deleted. The stranded records are still a range.

**Cost.** The time left is unknown while a member tags or has no rate, and with n members on one file it is n times the truth.
