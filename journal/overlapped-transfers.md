# Overlapping transfers with training in the PyTorch loop

With a large model, the PyTorch and Hugging Face loops wait for each upload. Training the next task meanwhile saves that time. The question was whether it is free.

## It costs loss

A member that waits has a longer cycle, but its update is still one round old. A member that overlaps delivers updates that are
1 + (upload + download) / task rounds old. `benchmarks/aggregation_quality/overlap.py --problem text --members 32 --records 65536` runs the production
weighting for 16 rounds. Durations are in tasks, and each figure is one seed.

| Overlapped upload | Age of the prefetched version | Held-out loss | A waiting member, with the fewer records that it trains in the same time |
|---|---|---|---|
| 0 | 0 | 2.059, 2.057 | |
| 0.03 | 0.05 | 2.069, 2.067, 2.068 | |
| 0.1 | 0 | 2.071, 2.070 | |
| 0 | 0.2 | 2.079, 2.080, 2.077 | |
| 0.1 | 0.1 | 2.079, 2.080 | 2.087, 2.086 |
| 0.4 | 0.4 | 2.144 | 2.163 |

Each 10% of a task that is overlapped costs about 0.01, in either direction. At equal time, overlapping wins, by less than half of that. But a record
is trained only once, so a run that trains all of its records ends with the worse model. Hence `wait=False` is an option, and waiting stays the default.

My first simulation gave an uploading task its own session, and overstated the cost (2.092 instead of 2.079). In the ledger a session's next task replaces its previous one.

## Recipes

A recipe [sizes its tasks](connector-overhead.md#between-tasks) so that the pause is 1% of the training time, but a small source, a slow link or a stated size can prevent that. The same simulation, with four seeds:

| Overlapped upload, and age of the version | Held-out loss | Mean cost |
|---|---|---|
| 0, 0 | 2.028, 2.024, 2.026, 2.028 | |
| 0.005, 0.015 | 2.031, 2.029, 2.031, 2.032 | 0.005 |
| 0.015, 0.025 | 2.033, 2.031, 2.033, 2.035 | 0.007 |
| 0.03, 0.05 | 2.037, 2.039, 2.039, 2.041 | 0.013 |

I had expected the smallest overlap to be free, and it is not. So a recipe overlaps only a pause of 1.5 to 4% of the task: a shorter one keeps 98% of the rate anyway, and a longer one costs over 0.3% of the loss.
An overlapped task hides its pause, so every eighth one waits and measures it again. A member with a large share of the run still waits for its own update, as the client decides for every trainer.

## The prefetch

`TaskDataset` reads its whole task at once. The model cache took that for the task's end and cancelled its timer, so these loops never prefetched. I first
fixed that for every trainer. The table shows that this was wrong: with tasks of 10 s, the lead of 2 s alone costs 0.02, and it buys little, because a trainer that waits for
its upload downloads meanwhile. Now such a trainer prefetches only after a background submission, with a lead of at most 3% of its task.
A plain `iter_batches` loop that waits for its verdicts still has the lead of 2 s; shortening it is untested, because it also shortens the servers' batching slack.

## Time

`benchmarks/pytorch_loop.py`, 12 million parameters, four tasks of 10 s. Two clusters and a test suite shared two cores, so only the direction is meaningful.

| | `load_weights`, s | `submit_weights`, s | Training time lost |
|---|---|---|---|
| Waiting; a second run did not end within 120 s | 0.31 | 2.5 | 22% |
| `wait=False`, two runs | 0.13, 0.35 | 1.15, 1.27 | 11%, 14% |

With `wait=False` the trainer's thread still copies the weights in, subtracts them and waits for the delta's encoding.
