# What the README's loop waits for

**Problem.** One member at an 80 ms round trip settled 7,000 records/s against 19,000 locally, and waited 0.45 s per update.

`benchmarks/trainer_loop.py` times each call of that loop through a proxy that delays the member's traffic. The machine was shared (load average
17 to 45), which affects the CPU figures more than the waits. A 1 KB model, `sum`, 4,096 records per update, one run each:

| Client | `load_model`, ms | `submit`, ms | Records/s |
|---|---|---|---|
| Through a gateway: version, then blob; upload, then acceptance | 167 | 173 | 9,800 |
| And the next model is fetched during the submission | 8 | 173 | 16,900 |
| And a store passes a small update on to the ledger | 20 | 106 | 20,800 |

These runs have 25 updates, so the first second's handshakes weigh on the rate. [The performance page](../docs/performance/client.md#the-training-loop) has longer ones.

## The prefetch

Tasks of 10 s or more already had one, from a timer. A short task's end cannot be predicted, but its submission is the last moment before the next
`load_model`, and the two directions of the link are otherwise idle in turn.

- The first version used it always. A test then submitted, saw its update in the exported model, and got an older version in the next task. So the result is valid only for
  the submission's own duration afterwards, and there is no prefetch where a download takes under 30 ms.
- With a submission in the background the next task has its model already, and the first version downloaded it twice.
- A member whose share of a `mean` run is above a tenth gets no prefetch, because its next task must start from its own update. That costs two round trips and the
  aggregator's time, and is what makes one member alone equal to sequential training.

## Updates of several chunks

A 4 MB update took 536 ms: a probe, three round trips in which the window grew from one chunk, and the acceptance. Keeping the window between uploads gives 390 ms.
The probe stays, since it finds a dead store or an offset to resume from before any data is sent.

## CPU

With cached tags the loop costs 4.6 to 5.4 CPU-s per million records, of which about half reads and parses the records. Varying the sizes gives 9 µs per batch
and 5 ms per task: 0.3 and 1.2 of those seconds at the default sizes. A task's profile is flat, over its calls and seven passes between threads.
Removing two of them (encoding a small update on the event loop, and ending a full task without it) gave 40.2, 38.2 and 40.1 CPU-s per million at 128 records per update,
against 41.6, 44.8 and 40.0. That is 0.08 at the default size, and was not kept.

## Memory

A model above 16 MiB is downloaded to an unlinked file, and `load_model` maps it copy-on-write. `submit_weights` computes the delta in that mapping, and `submit` sends it from there.
With a 256 MiB PyTorch model the process peaked at 2.4 times the model above its size after importing, the model itself included. Small models are copied, because each mapping holds a file descriptor.
