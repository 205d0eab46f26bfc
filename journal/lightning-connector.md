# Lightning on the planner

**Problem.** Lightning owns the loop, so `iter_steps` cannot be used in it, and `task.iter_batches` behind a `DataLoader` marks batches that its fetcher has only read ahead.

## Where the planner enters

| Option | Result |
|---|---|
| A `Callback` and an iterable dataset, with public interfaces only | Not built, after reading the source of 2.6. Lightning steps when its batch count is a multiple of `accumulate_grad_batches`, so one short step would shift all later ones. A `None` batch could pad a step, but it also skips `zero_grad` if first and the optimizer if last. An iterable without a length is read one batch ahead, before the previous step's outcome is known; one with a length cannot add steps. |
| Call the module's `training_step` from `train_model` | Not built. `self.log`, `self.trainer`, callbacks and strategies would not work. |
| Keep `Trainer.fit`, and give it subclasses of its three loops | Chosen. They are private, so the extra is limited to Lightning 2, and `make test-latest` runs its tests. |

With the same order of items, AdamW, a one-cycle schedule, accumulation, clipping and a loss scale, the weights equal those of a plain `fit` bit for bit, and the steps read as many tensors.
The accounting of a step (fillers, cleared gradients, the loss scale, BatchNorm's statistics) moved from the Transformers connector to `step_recorder.py`, which both now use.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| A new trainer per task, as for Transformers | One trainer with new loops per task | With the defaults, each trainer has its own log directory and keeps a checkpoint there, which would fill the disk. The FP16 scale would also restart. |
| When the weights are loaded | Within `fit`, just before `configure_optimizers` | Before `fit`: `setup`, `configure_model` and a `-true` precision may create, shard or convert the parameters afterwards. |
| Tensor names | `submodule="model"` names the run's model | Only the module's own names: every name has a prefix then, so a Lightning member could not share a run with a TRL member. |
| `trainer.should_stop` | It becomes `task.stop()` after the current step | Lightning ends the epoch after the current batch, which may split a record. |
| `training_step` returns `None` | Refused | Leaving the batch untrained: the same batch would return in every task. |
| SIGTERM | Lightning's handlers are not installed if the process has one | Lightning calls the earlier handler too, but then raises after the current batch, which abandons the attempt. |
| The end of `fit` | The module stays on its device | Lightning copies it and the optimizer's state to the host, so a frozen base would cross the bus twice per task. |

A `GradScaler` outlives an attempt. If an exception follows `unscale_`, its record of an overflow stays, and lowers the scale after the next attempt's first step. That step was applied, but would have been read as skipped,
and trained twice. `train_model` had the same fault with a `scaler` of the member's. Every attempt now clears that state first.
