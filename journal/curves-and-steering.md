# Curves, one schedule and a pause

An operator could see that records were done, but not whether the model improved, and could change nothing. The dashboard's plots began when its
command did.

## Where the history lives

| Option | Why not, or why |
|---|---|
| A file of the dashboard | It has gaps whenever the command does not run, and no backup has it |
| A loss in each row of the update history | A plot would read every row of the run, and the rows' bytes are a stored format |
| Only Prometheus | The page needs no other software today |
| **A bounded structure in the ledger's live state** | Checkpoints, snapshots, the audit's digest and backups cover it with one added line |

A point holds totals, so removing one keeps every rate exact. Past 512 points, the one whose removal leaves the smallest gap goes, except among the
newest 128. Averaging neighbours would be smoother, but would spread a wrong value to points that were right. Rates use ledger time, which no
wall clock can move. A point waits for about one update per session, because a fixed window's rate is zero or a spike when tasks take minutes.

Measured on the state machine alone, on two shared cores:

| | |
|---|---|
| Recording an update, three runs | 1.8, 2.9 and 2.5 µs. The whole decision and application took 159 to 168 µs with it and 113 to 155 µs without. |
| Closing a point of a full history, at most every 5 s | 64 µs |
| A month of 4,000 members, 31 of which evaluate | 93 kB; at most 2.6 hours between points |
| The metrics of a status poll | 0.03 ms, or 4.2 ms after an evaluation |

## One wrong member

A mean needs bounds that fit every loss function, and none do. A median over updates belongs to the fastest member. A median over the members of one
point has the same fault, because a slow member is absent from most points. So each member's last mean counts for as long as it has a session.
With an even count, the usual mean of the two middle values would let one of two members move the curve without limit, so the value nearer to the
previous point is used. That cannot help if one of two is too low from the start, or if a member is alone. The page therefore also fits its axis
without extreme values.

Evaluations are of different versions. Carrying each member's last one forward for ever would let two members that scored version 0 once freeze
the curve, so it expires after two of the member's own intervals. Evicting the least recent of 31 members would erase all history if 32 took turns,
so a further member replaces only one whose evaluation has expired.

`AcceptUpdate.metrics` has no type. With `float`, a string would fail the decoding of the whole request, and a metric would cost an update.

## The schedule

It is a list of points, because a warmup, a plateau, a decay and any change during the run are all such lists. Its argument is the work that the weighting
has counted, which already limits overstated tokens, estimates unstated ones, and exists for the part of a run that 0.4.0 served.

The rate is absolute. A factor would suit members with different optimizers, but the operator could not know the resulting rate. It travels in leases and
verdicts, so a task starts without another round trip. The leader computes it, since `cos` may differ between the replicas' platforms.

The connectors scale the rate in step hooks. Setting it before the scheduler exists is impossible in Lightning and in a member's own loop, and afterwards
each scheduler class has its own copies (`base_lrs`, `max_lr`). The cost is that a framework logs the member's rate. A scheduler still shapes the rate within
a task, because each task's new Adam may need its warmup.

The first version fixed the factor before the first step, so a later scheduler or an assignment moved the peak by up to 100 times. It is now the run's rate over the highest
rate that is configured or has been seen. `CyclicLR` stores no peak in the optimizer, so its first rise runs at the run's rate.

A scheduler of absolute rates never reaches the optimizer's `lr`: with `lr=0.1`, a schedule of 3e-4 gave steps of 9e-7. Refusing an `lr` of 0.5 or more only moved the limit. `iter_steps` has no
scheduler to ask for its peak, and a rising rate does not show it. So the submission checks the result: some step must reach a tenth of the run's rate or of the member's own. An error of less than that factor remains.

A warmup from 10⁻⁶ to 3 × 10⁻⁴ made outliers of honest updates, since the samples were from its start. The ledger now keeps each sample's rate, and scales the sample up to the task's.
Logging every norm as if at the peak would need no state, but a sample is a maximum, so an overestimate would stay for ever. The member states the rate, because the ledger does not know
which directive a task started with. It counts up to the schedule's peak.

The feature `learning-rate-schedule` is not enabled by the first schedule, since that would stop every member of 0.4.0.

## The pause

It is part of the control state, and a registry refuses a claim before it reaches the shard, so no shard's log changes. The error is `refused`: release
0.4.0 would stop on an unknown code. In one run, a real 0.4.0 member emptied its hot queue 2.5 s after the pause, and both members finished in their first session.

That run also showed a wrong guess. The new client suppressed its outage warning only while it knew of the pause. After the resumption its refused claim
was still waiting to be repeated, and it logged that a shard did not answer. Such claims now count as an outage only 10 s later.
