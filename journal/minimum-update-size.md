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

## Overlapping remainders (K830)

The cost was far larger if the remainders overlapped only in part. A member had to hold all of its remainder at once, so members that shared any record finished in different rounds of releases, of 5 to 10 s each.
Each member below has 10 own records and a random sample of a pool, and trains 20 records/s. Virtual seconds until all have finished, with 4 shards and one seed:

| Members; sample; pool | 30; 400; 3,000 | 30; 60; 1,000 | 30; 60; 300 | 12; 90; 300 |
|---|---|---|---|---|
| No minimum | 13 | 4 | 3 | 5 |
| **Rank by the held count** | 233 | 96 | 107 | 58 |
| Rank by the held fraction of the member's own remainder | 248 | No result | 247 | 69 |
| The same, with the freed records counted as held | No result | 284 | 155 | 56 |
| Timeouts of 2 to 22 s, by the square of the held count's rank | 255 | No result | No result | 72 |

"No result" is a run that exceeded 300 virtual or 100 real seconds. With the first load on a real cluster of three cores, 9 of the 30 members had ended after 280 s, and all after 26 s without the minimum.

No ranking can help. If a small update may be sent only when nothing is contested, two members that share a record cannot send theirs in the same round, and 30 members that overlap pairwise need 30 rounds.
Training in parallel and ordering only the submissions would keep that rule, but a round would still take an upload, which for a large model is longer than a small task. It was not built.

Waiting also buys less than it seems to. A contested record is normally trained by its holder, so the wait does not enlarge the update: the members that came last were left with their own 10 records.
It matters only against a server that parks a member's records in another session, and that server can already answer "done" for them.
So the rule now has one exception, the **partial remainder**, with four conditions that keep it weaker than that lie:

| Condition | Excludes |
|---|---|
| Every other record was answered as contested. | A pause, a quota or an unanswered claim |
| Another member signals [demand](moving-claims.md) for this session's claims. | A holder that merely takes long. Every member of a cycle is in demand, and a member outside of one can wait. |
| It exceeds a fraction of the minimum, or of the whole remainder. | An update of one record out of many |
| Once per start. Afterwards the member claims a few freed records only at the deadline. | Dividing a corpus into small updates; a second small update from another member's release |

`python -m benchmarks.overlapping_remainders`, in virtual seconds until all have finished. The last two loads have no own records. One seed, and for the fourth load five to eight:

| Members; sample; pool | 30; 400; 3,000 | 30; 60; 1,000 | 30; 60; 300 | 12; 90; 300 | 30; 60; 300 | 30; 60; 60, with its updates |
|---|---|---|---|---|---|---|
| No minimum | 11 | 4 | 4 | 6 | 3 | 3: four of 13 to 18 |
| Half, at the release's timeout | 85 | 56 | 60 | 47 | 41 | 13: one of 60 |
| Half, as soon as demand arrives | 33 | 22 | 38 | 28-33 | 41 | 13: one of 60 |
| A third | 21 | 19 | 34 | 21-40 | 44 | 13: one of 60 |
| A quarter | 20 | 17 | 24 | 22, one seed | 32 | 17: four of 13 to 18 |
| Half of the remainder, or a quarter of the minimum | 20 | 22 | 32 | 28-43 | 41 | 13: one of 60 |
| **Half, and a quarter after a release** | 29 | 22 | 28 | 24-29 | 34 | 13: one of 60 |

A quarter from the start is fastest, but divides the remainder of true mirrors, which a release would have kept whole. With a third, and with the mixed rule, up to five members also sent a second update of one or two records; the chosen rule had none in these runs.
Five other release timeouts, from 1 s up, changed nothing beyond the spread between seeds. A notice that tells done claims from expired ones, so that the former skip the claim's delay, gained up to 6 s and lost up to 5; it was removed.
What remains is two or three release timeouts, with 12 members as with 30.

With `decline_remainder` there is no partial remainder. Such a member declines its records as soon as the contested ones could not complete its minimum either.

## After the partial remainder (K873)

A member that had used its partial remainder claimed a few freed records only at the deadline, so that others could go first. When all waiters were such members, they all claimed at that instant and divided the records again.
Each release was then fruitless, and its timeout grew to minutes. Allowing further partial remainders would end that, but would let a server divide a remainder into up to 16 small updates instead of two. It was not built.

So these members still train one after another, and the aim is a chain without a cycle. Each claims all shards at once, at its own *turn* between 3 and 4.9 s after the expiry. Virtual seconds until all have finished, by seed, with 4 shards and 20 records/s:

| Version | Six members, of 120 records | Twelve with 90 of 300 each; their training alone takes 15 s |
|---|---|---|
| Before | 39-184 in 12 seeds | |
| Done claims no longer wait for the deadline | 16-174, and one over 200, in 6 | |
| Delays ranked by the held count | 14-178 in 8 | Over 200 in 2 |
| A fixed turn for each member, timed from each shard's notice, and a first release as soon as demand arrives | 12-27 in 6 | Over 120 in 2 |
| One turn for all shards, since their notices are 0.1 s apart | 11-30 in 8 | 47, 106, and twice over 120 |
| Another member's update restarts the release timeout, and all time out together | 12-35 in 8 | 25-26 in 4 |
| **The same without the early release, which saves a rule** | 16-22, and one of 47, in 12 | 28-39 in 8 |

The wrong guess was that the order of the claims is all that matters. Members at the end of a correct chain timed out, released, and so made new cycles. Two turns can still coincide, which costs another timeout and turn.
With the partial remainder unused, the six members now take 6 to 9 s instead of 13 to 30, because records whose claim is done [no longer pass through the delay](passage-claims.md#done-claims).

## What remains

A registry that answers "done" for all other records fakes a last remainder, once per start of the client, and one that fakes a mutual wait gets a partial remainder before it. `decline_remainder` prevents both. It is off by default because it leaves up to 99 records of every member untrained, against P3.
The minimum weakens a guess less than we had hoped (K445): from an update of 100 records, a six-digit number ranked first of 256 in 7 of 20 trials ([the table](../docs/security.md#guesses-against-an-update)).
We expected 1,000 records to hide it, but it then ranked first in 18. A likely cause, which we have not isolated, is that no other record has its tokens.
Two bits per weight hide almost nothing. Only a sample of the blocks helped.

A recipe could also select the last remainder without any lie (K871). Balancing needs a size of at least 199, and a recipe's size of 1 is raised only to 100, so a member with 305 records sent a last update of 5.
`bodega train` now joins the last two tasks if the size is the recipe's. A program that passes the size to `iter_tasks` keeps its remainder, since `max_records` is a limit that its loop may rely on.
