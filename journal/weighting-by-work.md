# Weighting updates by work

## Problem

Shares followed record counts. In a run of five members, one had half of all text, as pages among the others' short records. Its records were all marked done, and
its held-out loss gained 0.02. As short records, the same text gained 0.90. Its tasks took many rounds each, so they got a fifth of the weight and then the lateness penalty.

## Decision

A trainer states the tokens that it trained, and the ledger computes shares, staleness and rounds from those.

| Question | Choice | Rejected |
|---|---|---|
| What is counted | Tokens of applied optimizer steps | Characters, which need no help from the trainer: a book cut to 512 tokens would take the whole round. |
| A trainer that states nothing | Its records at the run's mean tokens per record, so its share stays its part of the records | 1 per record, which erases it beside the others |
| A running task's size | Its reported records times its member's last tokens per record, or the run's mean | A second report after the first step; see below |
| Privacy | Four significant bits, so 8 values per doubling | The exact count, which is a record's length if the update has one record |

With records of one length the shares are those of 0.2.0. They agree to 12 digits in all 36 transformer schedules of the quality table, and the 36 runs that I trained
under both releases gave the same loss to four digits.

A session remembers the concurrency of its last three tasks. I first left out its first task, whose estimate may be far too high. A test with empty texts then gave the last member's
second task the whole weight. That estimate is now kept, up to what the others have really submitted. The figures below precede this correction.

## Result

The run above, on a real cluster with a byte-level GRU, one run each. FedAvg is synchronous and weighted by tokens, with four rounds in which everyone trains a quarter of its text.

| | The page member's loss | The others' loss |
|---|---|---|
| Without that member | 2.729 | 2.230 |
| Its text as pages | 1.845 | 2.724 |
| Its text as short records | 1.871 | 2.595 |
| FedAvg | 1.965 | 2.441 |

Pages now gain 0.88. **But the others end 0.28 behind FedAvg, which misses the goal.** Even with short records they are 0.15 behind. The host was overloaded, so
the members probably did not finish together, and whoever trains last pulls the model its way.

## What I tried for the others

A task with 32 times the tokens has a larger delta *and* a larger share. A barrier lets the others train eight times as much per round; here each of their small tasks gets 1/36.
These are `simulate.py --problem text --scenario long --members 5`, as the long member's and the others' loss, means of three seeds. A round is one task of the long member.

| Rule | 1 round | 4 rounds | 16 smaller rounds |
|---|---|---|---|
| FedAvg by tokens (one seed; three for 4 rounds) | 2.53; 2.49 | 2.15; 2.42 | 2.12; 2.33 |
| By records (one seed) | | 3.69; 1.99 | |
| **By tokens (chosen)** | 3.20; 2.26 | 2.09; 2.52 | 2.27; 2.59 |
| + the member reports its tokens per record after its first step | 2.26; 3.06 | 2.09; 2.65 | |
| That report, and tokens per record to the power 0.75 | 2.44; 2.73 | 2.26; 2.27 | |
| That report, and the power 0.5 | 2.92; 2.35 | 2.67; 2.10 | |
| That report, and other tasks count as at most 4 times one's own | 2.34; 3.07 | 2.27; 2.24 | |
| That limit alone | | 2.29; 2.37 | 2.28; 2.41 |

- **I expected the early report to be the cure** for a member's first task, whose size the ledger cannot know. It only moves the loss from one side to the other.
- With 16 rounds, seeds differ by 0.8 on either side, by who finishes last. That is more than any two rules differ.
- The power and the limit are about 0.1 better for the mean of the two losses in some columns. I adopted neither: both are tuned on this one problem, and with either, a
  synchronous round is no longer FedAvg. With the limit, a task of empty texts would get a fifth of the weight beside one real task.

The cause is the size of the tasks, so the member guide asks for tasks of similar numbers of tokens.
