# When a record counts as trained in PyTorch and Trainer

[The step planner](step-planner.md) has replaced this file's assignment of windows to steps and ranks.

## Problem

`iter_batches` counts a batch when the loop asks for the next one. A DataLoader asks ahead of training, drops a last batch, and copies an
iterable dataset into each worker; gradient accumulation puts several batches before one step. Each of these either marks an untrained
record as done or trains one twice, and neither shows in the loss.

The tests use a model with one counter per record, SGD at a learning rate of 1 and `sum` aggregation on a real cluster. The published model must be
all ones, so the check does not rely on the client's accounting.

## Options

These were compared by reading the libraries' source. Only the last was built.

| Option | Why not |
|---|---|
| An `IterableDataset` over `iter_batches` | Workers get a copy of the dataset but not the client's event loop thread. Trainer needs `max_steps` for it and restarts it when it ends. |
| Count what the loader has yielded so far at each step | Wrong under any lookahead. Accelerate's loader fetches one batch ahead, and Trainer fetches a whole accumulation group first. |
| The user calls `mark_trained(indexes)` | Correct, and still available, but forgetting it or breaking out of the loop before it trains a record twice. |
| **A map-style dataset of the whole task; indexes travel with each batch; the optimizer's step marks them** | Chosen. It costs memory for one task's rows, and training starts only when the task is claimed. |

`iter_steps` yields one step's batches as a list, and marks them in the optimizer's post-step hook. So `break` and `continue` are right on either
side of `optimizer.step()`. It clears the gradients itself, because those of a skipped iteration would otherwise enter the next step.

## Findings

- **Momentum is a second copy of a record.** An optimizer that is reused carries one task's gradients into the next update, even if the first was
  rejected. The hooks stay on the optimizer after the loop and refuse any later step. The price is that Adam's moments restart with each task.
- **`drop_last` alone never finishes.** The last few records form a task of less than one batch, which drops them all. It is ignored for such a task.
- **Accelerate 1.16 reports a skipped fused step as applied.** The first version of `train_task` trusted `optimizer_step_was_skipped`. Accelerate sets it when
  `GradScaler` does not call `step`, but a fused optimizer is always called and skips inside its kernel. Fused AdamW is Trainer's
  default, so with `fp16=True` the records of every overflowing step were marked done untrained. All tests passed, because a CPU has no scaler. A
  test that injects a CPU scaler and rounds the gradient to float16 showed counters of 0. The callback now compares the loss scale before and after the step.
- **A new Trainer resets the loss scale.** The same test showed that a task of one step overflows at 65,536, returns its records, and
  meets the same scale in the next task, for ever. `train_task` now repeats an epoch in which no step was applied, with the lowered scale.
- Accelerate wraps `model.forward` for mixed precision. `train_task` removes the wrapper, so that one does not pile up per task.
- `task.is_lease_valid` was not enough: a trainer that has read its whole task did not see `client.stop()`. `Task.is_over` was added for it.

Removing the gradient clearing, the `forward` unwrapping or the two stop conditions of the Trainer callback each fails a test. Nothing here has run on a GPU.

## Long records

| Option | Why not |
|---|---|
| All windows of a record in one step | Exact without further rules, but a book becomes one step, and ranks get unequal numbers of backward passes. |
| Return a partly trained record to a later task | Its trained windows enter the model twice. |
| **Windows are items; the loop ends with passes over the missing windows of started records; `submit` refuses a partly trained record** | Chosen. Stopping takes longer, up to the rest of the task if windows are shuffled. |

## Trainer's schedule and seed

A new Trainer per task starts every warmup at learning rate 0, so with one step per task 45 of 45 records were done and the model unchanged. Not counting that
step would never finish, and Adam's momentum would carry its gradient into the next step. So the schedule is built one step longer and starts at its second value.
Any other step at rate 0 is refused. Trainer also seeds every generator from `args.seed`, so each task had the same dropout masks; the seed now includes the update's id.

## DDP

Accelerate's loader and `DistributedSampler` even out the ranks by repeating records. Instead a remainder of less than one item per rank goes to a later task or pass. If that
is all there is, idle ranks repeat an item under a hook that zeroes their gradient. A user who forgets the DDP wrapper would submit rank 0's weights for all ranks' records,
so `submit_weights` compares a hash of the parameters across ranks.

## The fingerprint

It is in the manifest, not in each model version, so the aggregator need not know of it. Frozen weights are hashed exactly: a base model in BF16 is refused in an
F32 run. A model is hashed once, because a frozen BatchNorm still changes its buffers. Adapter settings are compared by name, so that the error says which differs and a
setting that a newer PEFT adds does not matter.

## The distilgpt2 comparison

The figures are in `docs/huggingface.md`. The audit reads the token ids that reach the model rather than asking the client what it trained.

**The data.** In one pass, averaging gives no more sequential steps than a member takes alone, so with identically distributed text there is little to gain: an earlier trial had
FedAvg at 3.90 and one member at 3.83. Here each member has its own dictionary, and the held-out set has all six. The data and the task size were chosen once, before any run.

**The rule was tuned on this comparison**, so it is not an independent test of it. Held-out loss for seeds 0, 1 and 2; FedAvg has 4.205, 4.208 and 4.235.

| Rule | Loss |
|---|---|
| Shares by the work in flight, with momentum | 4.192, 4.254, 4.225 |
| And slow members weighted like the others | Seed 1: 4.285 |
| And the peak of concurrent work taken over two more rounds (not kept: it would hold back the last of 4,000 members) | 4.187, 4.201, 4.229 |
| Instead, a session keeps the concurrency of its last three tasks | 4.164, 4.223, 4.244 |
| And a lateness penalty of 6 instead of 20 | 4.146, 4.197, 4.158 |
| And a look-ahead in the first round (the product) | 4.176, 4.182, 4.191 |

Evaluating versions during the run of 4.285 found the cause. The loss was 4.207 at update 59 of 69. Then members finished, the others' shares rose to 0.56, and the model moved toward their
dictionaries. The ledger's weights also showed that about one update in six had less than half of its nominal share, for being one round late.

**Deduplication at equal steps.** The comparison of 0.1.0 had a worse held-out loss with deduplication, and blamed its 34% fewer steps. That guess was incomplete: at equal steps it is still worse.
Under the first rule above the run without it had 4.244, 4.208 and 4.211, which is no clear difference. A likely cause, not isolated, is that the shared pool is the only mixed text
here. Without deduplication it is a third of every task; with it, a seventh of the records, and trained last. About three copies of a record in one pass also do little harm.
The planted sentence, with about 37 copies, is where deduplication shows.
