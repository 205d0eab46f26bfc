# When a record counts as trained in PyTorch and Trainer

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

The figures are in `docs/integrations.md`. The baseline uses the same cluster, trainer and kill, and only identifies a record by its member and line,
so deduplication is the one difference. The audit decodes the token ids that reach the model rather than asking the client what it trained.

- The held-out loss was worse with deduplication in all three seeds (3.80, 4.06, 4.15 against 3.71, 3.74, 3.94). The likely cause is that 77 steps are
  far from convergence, so 39 more help even on repeated text. A run at equal steps would test that, and has not been made.
- The planted sentence's loss alone overstates memorization: without deduplication it fell by 1.9 to 2.3, but the same sentence with an unseen code
  fell by 1.5 to 1.9. The gap between the two grew by 0.21, 0.60 and 0.35, against -0.07, 0.22 and 0.10 with deduplication.
