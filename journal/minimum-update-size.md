# A member's minimum update size

## The problem

A recipe with `records_per_update = 1` made a member send updates of one record, without a message. From two consecutive model versions, that record's text ranked first of 256 guesses.
The recipe was only the simplest way. A server had four others:

| The server | Effect in 0.6.0 |
|---|---|
| Grants one record, then pauses the run or withholds grants | The task ends after `linger_seconds`, and is submitted. |
| Withholds a renewal after the first step | The connectors end the task at an uncertain lease, and submit it once the lease is valid again. |
| Expires the session, and grants only the handed records again | The recovered task runs out of records. |
| Stalls a member that has `--seconds-per-update` | The limit ends the task, and its low rate shrinks every later one. |

## The design

The rule is enforced twice. A task **starts** only with the minimum in the hot queue, or with all that remains, so that no training is wasted in the usual case. At **submission**, a task that the service has
ended below the minimum returns its records, which covers the lease's two cases. The time limit's clock stops during waits for the service. `client/pipeline/minimum_size.py` has the unit, in its `measure_*` functions.

The check at submission counts the records that the trainer got and did not decline. Counting the trained ones would never end with `drop_last`: 100 records give 96 trained ones, which return, and start the same task again.

## Waiting without a deadlock

Two mirrors of 60 records can hold 30 each, and each then waits for the other. Submitting after a timeout would end that, but a server could provoke it at will. So a waiting member closes its session instead.
That alone is a livelock, because the freed records are spread again among all waiters, the releaser included. So a member that cannot reach its minimum with the freed records claims them after up to 3 s,
the sooner the more it holds, and releases the later the more it holds. The records then flow to one member. The delay stays within P4.

Virtual seconds until all members have finished, with the sessions that they opened. Each member first claims its share of 60 common records. Simulator, 8 shards, one seed:

| | 2 members | 12, with 20 own records each | 30, with 20 own records each |
|---|---|---|---|
| No minimum | 5; 2 | 8; 12 | 8; 30 |
| Waiting, no release | Over 300 | | |
| Release, no delay | 10; 3 | Over 300 | Over 300 |
| Release, random delay and timeout | 9; 3 | Over 300 | Over 300 |
| **Release, delay and timeout by the held count** | 11; 3 | 41; 35 | 38; 89 |

Claiming in the order of the tags would exclude cycles by construction, but leaves waiting records unclaimed, against P4. It was not built.

A wrong guess: that only contested records can form a cycle. A member at its quota of open claims is refused further ones because of the records that it holds, so a stalled claim also starts the timeout.

## The cost

A member's last few records wait for the tasks that hold its contested ones, so a run can end later by one small task. Four mirrors of 900 records ended 2.1 s apart instead of under 1 s, at 10 ms per record.
A waiting member closes its session after 5 to 10 s, then after four times as long each, up to every 320 to 640 s.

The cost is far larger if the remainders overlap only in part (K830). A member must hold all of its remainder at once, so members that share any record finish in different rounds of releases, of 5 to 10 s each.
Each member below has 10 own records and a random sample of a pool, and trains 20 records/s. Virtual seconds until all have finished, with 4 shards and one seed:

| Members; sample; pool | 30; 400; 3,000 | 30; 60; 1,000 | 30; 60; 300 | 12; 90; 300 |
|---|---|---|---|---|
| No minimum | 13 | 4 | 3 | 5 |
| **Rank by the held count** | 233 | 96 | 107 | 58 |
| Rank by the held fraction of the member's own remainder | 248 | No result | 247 | 69 |
| The same, with the freed records counted as held | No result | 284 | 155 | 56 |
| Timeouts of 2 to 22 s, by the square of the held count's rank | 255 | No result | No result | 72 |

"No result" is a run that exceeded 300 virtual or 100 real seconds. With the first load on a real cluster of three cores, 9 of the 30 members had ended after 280 s, and all after 26 s without the minimum.
No other ranking helped. Training a part of a remainder would end the rounds, but would let a server divide it into several small updates.

## What remains

A registry that answers "done" for all other records fakes a last remainder, once per start of the client. `decline_remainder` prevents that. It is off by default because it leaves up to 99 records of every member untrained, against P3.
How well a guess can be confirmed from an update of 100 records has not been measured (K445).
