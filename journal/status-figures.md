# Figures that `status` and the dashboard may state

## Counts during a restart

After `down` and `up`, the dashboard showed 607,075 done records and 0 updates as current, of 920,000 and 226. It took the highest value
among the replicas that answered, and a restarted replica answers from its checkpoint until a leader tells it what is committed.

| Option | Why not |
|---|---|
| Ask only leaders | Every election, and every loss of a majority, would blank figures that the survivors know. |
| Let the dashboard ignore a count that falls | `status` has no memory, and a restore lowers the counts for real. |
| **A replica reports whether it has applied the log that it opened with** | Chosen. Without a leader it must have applied more than that: its log may end long before the others'. |

A survivor in a minority still reports its last state, which is a lower bound. `status` then says "not serving" beside it.

## The rate

The ledger's count rises by one update at a time. Over two samples a steady 133 records/s was zeros and spikes, and over a minute
"time left" went 5, 16 and 4 minutes with 6 left. No fixed window suits both a task of a second and one of an hour.

Measuring the total from one step to another fails too. Two members that submit every 60 s, 2 s apart, seem 15 times too fast
after two steps and 45% too fast after four (by calculation). Each member's own count is exact after two of its updates, so the rate is the sum over live members.
With thousands of members and long tasks, two updates of each take hours, while their total is smooth; the total serves once 20 samples have shown a step.
"Time left" also subtracts what members have trained since their last update, or it would be a sawtooth of one task.

`tests/cluster/test_forecast.py` holds every stated figure within 20%, for 1 to 20 members and updates every 0.3 to 600 s. A member
that has not submitted since the dashboard started is invisible, so the rate is too low until the slowest large member's first update.

## Takeovers

They were counted from the shards' list of freed tags, which is kept for two minutes and was summed by member. Keeping that list
longer would cost 16 bytes per freed tag. Sending samples to the dashboard would lose every lease that ended before it started. Each replica now keeps 32 tags of each of its last
1,024 sessions that freed any, at most 0.5 MB. They are not saved, since they decide nothing.

## Aggregation lag

The aggregator cannot measure it, because a dead or blocked aggregator is the usual cause. A time in each ledger entry would be
a stored format for a figure that is only reported. Each ledger replica notes when it applied the oldest unaggregated update, so a restart resets the lag to 0.
