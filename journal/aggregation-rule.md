# The `mean` rule

## Problem

`mean` averaged only the updates that shared a version. Versions are 0.25 s apart, so it summed. With distilgpt2, the held-out loss
rose from 4.37 to 4.80 with 4 members and to 21.8 with 32. BatchNorm's variance went negative, and one update of 1e30 destroyed the model.

All figures below are from `benchmarks/aggregation_quality/`, one seed each. *Text* is a small transformer, and *least squares* a
problem that one task nearly solves. A *rebound* is the largest rise of the loss, as a fraction of its fall from the start.

## Who is training

A share needs the records in flight. Renewals come too seldom to carry that, and open sessions include idle ones. So a task is a log
entry, `ReportTask`, sent in `mean` runs only. The count is an upper bound, which the ledger scales by the fraction that recent tasks
really trained, and caps at four times the largest recent update. Without the cap, one member with `max_records=500_000` would silence the rest.

## What was tried

| Rule | Least squares, 32 members: loss / rebound | Text, 32 members (FedAvg 2.040, DiLoCo 1.904) |
|---|---|---|
| Share alone | 0.011 / 0.26 | 2.047 |
| + look-ahead: publish the round's predicted end | 0.011 / 0.26 | |
| + momentum 0.6 | 0.28 / 6.7 | |
| Look-ahead, and late updates divided by up to 4 | 0.010 / 0.04 | 2.067 |
| The same by up to 9, with momentum 0.7 | 0.016 / 0.04 | 1.958 |
| No look-ahead; divisor 1 + 11 L², momentum 0.7 | 0.011 / 0.04 | 1.977 |
| Divisor 1 + 20 L⁴, L from the typical staleness | 0.012 / 0.07 | 1.966 |
| + look-ahead in the first round only; the 20 is the member count, from 6 to 20 (**chosen**) | 0.011 / 0.02 | 1.965 |

L is the fraction of an earlier round that the update's base version lacks. The least-squares runs differ in length.

- **I expected the look-ahead to be the cure.** It was not: members that finish near a round's end blur the rounds, and the prediction
  multiplies exactly those updates. With the lateness penalty in place, turning the look-ahead off changed the rebound from 0.06 to 0.06,
  so I deleted it. **That was half wrong:** I had tested only a weak form. A strong one in the first round, where no rounds are blurred yet, cut
  the rebound at 256 members from 0.07 to 0.015, and the loss of two rounds of 512 from 2.538 to 2.486 (FedAvg 2.525). In every round it diverges
  with momentum (0.27 / 2.8). It is taken out again, so the first round still ends at FedAvg's result in any order of arrival.
- **The penalty is what stops the ringing.** With 256 members the rebound is 0.30 with neither, 1.38 with momentum alone, 0.03 with the penalty
  alone and 0.07 with both. It costs progress, which momentum more than returns (text, 32 members, penalty alone: 2.085).
- **No momentum in the first round.** On least squares that round reaches the optimum, and momentum would carry the model on. None with two
  members either: it gained 0.017 on text and lost 0.025 on least squares.
- **L⁴ instead of L².** Two rounds of 512 members were 0.035 behind FedAvg with L², and 0.013 with L⁴.
- **A penalty by each update's own staleness silenced slow members.** Equal data hid that. With half of the members three times slower, and
  their text in upper case, the loss was 2.270 against FedAvg's 2.218. The mean staleness is one round whatever the speeds (Little's law),
  and stability depends on the mean, so an update's staleness is now capped near it: 2.194. A cap at exactly the mean gave 2.169, but
  least squares with a stale prefetch then ended at 0.31, so the cap is 1.3 times the mean.
- **The end of a run.** With distilgpt2 on differing data, the last members' shares rose to 0.56 as the others finished, and the loss went from
  4.207 to 4.285 in the last ten updates. A session now keeps the concurrency of its last three tasks.
- **Few members.** In the same distilgpt2 run, the full penalty nearly dropped 11 of 69 updates. A penalty of 6 gave 4.197 and 4.158 instead of 4.223
  and 4.244. By itself it raised the rebound at 6 members from 0.06 to 0.15; with the look-ahead that is 0.05. The slow members' case now gives 2.204.

## Clipping

Release 0.3.0 [replaced clipping and deferral](outlier-refusal.md), and [weights by work](weighting-by-work.md).

The first update cannot be compared with anything. Rather than change a recorded weight later, the ledger *defers* it: the update is accepted
and its records are done, but it joins the history only when its clip factor is final. Waiting for three members without a timeout would stall
a fast member beside a slow one, so at first the wait ended after 10 s, unless the root mean square was over 1,000. Three things then passed unclipped:

- A root mean square up to 1,000, 10 s ahead of the others. Real tasks end minutes apart, so this was the normal case.
- Any size, while the others had sessions but no task, as they do while they tag.
- Any size, if the second member's delta was zero: it counted as a second member, but is not in the median.

Now the deferral also lasts until 17 updates are deferred, so a member must be over 16 times as fast as all others to pass. A zero delta
is no comparison, and an implausible delta waits for any other member's session. The cost is that the deferred updates share one base version.
On text, with two members whose speeds differ tenfold, that is 2.077 instead of 2.070 after 64 tasks (FedAvg 2.062), and 1.928 instead of 1.927
after 256 (1.925). `simulate.py` does not defer; for these figures I held its version back.

Not built: an unlimited deferral, which wastes all of a fast member's work beside one very slow member; making the fast member wait, which idles
it as long; and rescaling the model afterwards, which cannot repair the tasks that started from it. A member with no other session present
cannot be told from a member alone, so its updates pass at any size. The operator guide lists the limits.

The threshold is 4 times the median, because members' learning rates differ. The factor is squared, so 1e30 counts for nearly nothing instead
of for four updates. Buffers have their own norm, since huge inputs ruin `running_var` while the gradients stay normal.

Buffers are marked per update, not per run. The initial file cannot say which tensors are buffers, and stored updates of 0.1.0 hold deltas.

## Upgrade

A replica that saved its state under 0.1.0 has no weights for the entries that another one still replays. So weights start with the first
timeline entry, which only this release writes. Updates that were pending then are averaged once. Members' totals are summed from the history at load.

## Misses

- Runs of only a few rounds, while the loss still falls steeply. An LSTM with SGD, which I did not tune on, ends 0.07 behind FedAvg after
  four rounds of 256 members, and the BatchNorm regression 0.04. For the LSTM, momentum 0 or 0.4, and a smaller penalty, did not help. A member that restarts at once works from half a round
  of progress less than one that waits at a barrier, and only the look-ahead gets that back: over three rounds it closed both
  gaps, but raised the rebound at 32 members to 0.15. Neither problem chose a constant, but I saw these figures before the last change.
  With more rounds both gaps close, so the rule stays. The LSTM is 0.04 ahead after 8 rounds of 64 records. With tasks of 32 records it is 0.24
  behind after 4 rounds and level after 16; with 128, 0.01 behind after 4. The regression, on the same records in smaller tasks, is 0.18 ahead after 8 rounds
  and 0.14 after 16. If all members start at once, it is 0.10 behind after 4.
- If every task starts from a version that is a whole task old, 256 members end 0.079, 0.054 and 0.025 behind on text after 4, 8 and 16 rounds.
  The production client reaches that. In the deterministic simulator, with tasks of 10 s and downloads of 0, 5 and 10 s, its versions were 0.2, 0.7 and 1.0
  tasks old. With downloads of 15 s they were 2 to 3 tasks old: the prefetch lead was capped at the task's duration, so every download counted as
  late and the cached version was reused. At 2.5 tasks, text ends 0.20 behind after 4 rounds, and least squares at 0.091 instead of 0.019.
  The cap is removed. The age is now 1.0, and that trainer idles for a third of the time. A prefetch that is unexpectedly late is still skipped once.
- DiLoCo is 0.03 to 0.08 ahead on text. Its momentum of 0.9 needs a barrier, we thought; release 0.5.0 [uses it without one](outer-step.md).
