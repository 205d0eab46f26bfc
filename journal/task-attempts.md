# Attempts replace the tracing of weights

**Problem.** An update must contain the training of exactly the records that it covers. Release 0.4.0 inferred that from values: it hashed every
optimizer's parameters before and after each step, sampled their changes, traced a delta back through those states, remembered 16,384 of them to recognize
checkpoints, and counted nonzero gradients after each backward pass. That took 1,066 lines in seven files and read the device in every step.
It still lost or repeated records ([K20](k20-retry-submits-zero-delta.md), [K241](k241-marks-after-baseline-evaluation.md)), refused correct programs
([K157](k157-edit-through-load-state-dict.md), [K240](k240-refused-copy.md)) and crashed ([K260](k260-interrupted-step-account.md)).
Any scaling or edit hid a rollback, and fixes traded one error for the other: one for K241 accepted 4 wrong programs of 5,761, and one for K240 refused 4 correct ones of 24.

## Options

| Option | Result |
|---|---|
| Trace more values | Cannot converge; see the last section. |
| Trust every finished loop body, with no hook | The smallest. But a loop that accumulates 4 batches and never steps its last ones silently loses up to 3 batches per task, which 0.4.0 refused. |
| Require explicit marks whenever PyTorch is imported | Safe, but it breaks the README's loop with one step per batch, which is exact. |
| Refuse every write to a parameter outside a step, by its version counter | It refuses clamping, `Embedding(max_norm=...)` and merging an adapter for evaluation, and still misses writes through `.data`. |
| Let every load make the records untrained | The 0.4.0 guide calls `load_model` after the loop to subtract, and programs load reference models. Their records would be trained twice. |
| Raise inside `load_state_dict` | It also refuses a program that has given the task up. So the call ends the attempt, and `submit` raises. |
| **Rules about calls, with a statement wherever a call has two meanings** | Chosen. |

Only the chosen option was built; the others were judged against the loops in the tests and guides.

## The rules

1. A task has a logical clock that each mark advances. `load_weights` stores the clock with the model object. `submit_weights` takes a model only if
   its clock equals that at the attempt's start. This one comparison refuses a copy, a late reference model and the model of a discarded attempt.
2. Loading the trained model again restarts the attempt. The marks never return, and the optimizers that stepped the model may not step again.
3. Any other load that is followed by more training has two meanings. `submit` then needs `restart_attempt`, `as_reference=True` or new marks.
   `submit_weights` needs none of them, because of rule 1.
4. `load_state_dict` on a trainable parameter of the loaded model ends the attempt, whatever the values and the time, unless it is inside `edit_weights`.
5. With a PyTorch optimizer, the end of a loop body marks its batch only if a step was applied in it, and the optimizer's parameters were not all
   overwritten afterwards. `client/step_counter.py` gets both from host state. A fused optimizer's overflow flag stays on the device until `submit`.
6. An update that changes no weight covers no record, unless the caller says so, or an optimizer has stepped the very model of `submit_weights`.

**Cost.** CPU milliseconds per SGD step of a plain loop, for 16 layers of `Linear(512, 512)`, 8 rows and one thread, in three alternating runs of 200 steps on a busy machine.
What remains of the overhead is below the noise. Nothing was measured on a GPU.

| | In a task | The same process without a task |
|---|---|---|
| 0.4.0 | 14.6, 15.8, 15.9 | 13.1, 14.9, 12.1 |
| These rules | 11.2, 12.4, 12.3 | 11.9, 13.3, 15.8 |

**A wrong guess.** I first applied rule 6 to every delta after a second `load_model`, to catch a retry that finds no batch left. Three existing tests, which
submit a zero delta on purpose, failed. The new call of `iter_batches` is what shows a retry, so rule 3 covers it, and a zero delta without PyTorch stays the caller's statement.

## What is the caller's statement

In each row, a correct and a wrong program make the same calls with the same values, so no client can accept one and refuse the other.

| Statement | Correct | Wrong |
|---|---|---|
| The arrays given to `task.submit` | Two steps each add d, and the trainer clips its delta to d. | It submits the checkpoint after the first step, d. |
| A write in place, followed or preceded by explicit marks | After those steps, the trainer projects the weights onto a ball of radius d with `parameter.copy_(base + d)`. | It restores that checkpoint with the same call. |
| A delta near the weights W of a model that started at 0 ([K115](k115-weights-as-delta.md)) | A constant gradient repeats the first update: W + e. | The trainer moved by e and passes its weights: W + e. |

A program that makes none of these statements is exact: `submit(weights=...)` leaves no subtraction to the caller, and `train_model` and `train_task` own the weights from load to submit.
The comparison that refuses weights passed as a delta stays, because without it an ordinary mistake would double the model. It runs once per task.

**Given up.** 0.4.0 also refused some wrong statements, when their bytes equalled a state that it had hashed: an unscaled delta of an earlier step, a checkpoint of the same
client that was copied in place, and a plain loop's step on a zeroed or stale gradient.

A copy into all parameters, and a stale gradient, are refused again: see [the step planner](step-planner.md#what-the-first-contract-gave-up).

## A sample of the parameters

This section describes release 0.5.0. [Checksums of whole parameters](k300-rollback-in-own-loops.md) have since replaced most of the sample.

Five programs in the tests of 0.4.0 still lost records, because version counters show neither a write through `.data` nor which arrays are submitted. A correct one, which evaluates the initial weights on its own model, was refused.

| Option | Result |
|---|---|
| Refuse every write through `.data`, and every delta other than the optimizer's change | It would refuse manual weight decay, clamping, clipping and noise. Not built. |
| Keep 256 values of three parameters. Refuse an occasional write to three quarters of the stepped values, and a delta that is shorter than the change and no multiple of it. | Built and replaced. It found scaled checkpoints, but refused programs that 0.4.0 accepts: averaged weights, sparsified or sign-quantized deltas, clipping with weak noise, occasional decay, and a rolled-back inner step in `iter_steps`. Some depended on the seed: a sign-quantized delta of a counting model in 4 of 10. |
| Hash all parameters around each step | Exact, but it is the tracing of 0.4.0, with its cost. Not built. |
| **Keep checksums of up to 4,096 values of four parameters around each step, and refuse only exact equality with an earlier state** | Chosen. The checksums stay on the device until `submit`. |

| Program | Rule |
|---|---|
| It restores or submits a checkpoint | The sample equals an earlier state. The batches whose steps that state lacks need marks. Unless the sample has all of the optimizer's values, 32 of them must differ, and a rollback counts only in a loop without other writes: rounding or masking can restore a few values by chance. |
| It resets the weights after explicit marks | The values equal the initial ones, and a marked step follows. The earlier records need new marks, unless the delta is not those parameters' change. |
| It skips a batch while another thread steps another model | If the thread that reads the batches steps the submitted parameters, only steps of those count. |
| It loads the initial weights and restores its own | `load_weights` hashes the trained parameters. If the next iteration, dataset, step or submission finds the same hash, the attempt resumes under its old number, so datasets and open loops continue. Each rank decides by its replica. This replaces "the marks never return" in rule 2. |

I ran 17 correct programs on 7 models (dense, a rate of 1e-8, BF16, FP16, LoRA, sparse embedding, counting) with 10 seeds. None of the 1,190 tasks was refused. Of 140 tasks with a rollback or a submitted
checkpoint, 114 were refused; 0.4.0 refuses all. The misses had BF16 weights or a sparse embedding, where a step changes few values (K300).

An SGD step on 76 small tensors took 219, 269 and 339 µs of CPU time without the sample, and 651, 443 and 641 µs with it, on a busy machine. Loops that a connector runs take no sample.

**Tests.** `tests/integrations/test_parameter_sample.py`, `tests/integrations/test_attempts.py`, `tests/integrations/test_plain_loops.py` and `tests/client/test_submitted_weights.py`.
