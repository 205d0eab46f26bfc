# What an update covers

**Problem.** The ledger marks done exactly the offsets that the client names, and the model gets exactly the delta that the user computed.
If the two disagree, a record is lost or trained twice, and no server can notice.

## Leaving the loop in the middle of a batch

A generator learns that a body finished only when it is resumed. After a `break`, "trained, then broke" and "broke, then did not train"
look the same.

| Option | Failure |
|---|---|
| Cover the batch | `if step == limit: break` at the top of the body marks untrained records done. They are lost for good. |
| Leave it uncovered, silently | `train(batch); break` trains it twice. |
| Leave it uncovered, and warn if it was read and not marked | Release 0.1.0. With `break` or `islice`, 320 of 1,000 records were in the model twice. |
| **Refuse to submit until the user says which** | Chosen. Always right, and nothing is lost: the user marks the batch and submits again. |

A batch whose texts were never read cannot be in the delta, so the commonest `break` is not refused. `task.stop()` ends the loop after
the body, which is what "train, then break" means.

Refusing was turned down twice for 0.1.0, because `if too_long(batch.texts): break` is correct and makes the same calls as `train(batch.texts); break`.
That weighed the two wrongly. The first user loses a minute to an error that shows the fix; the second got a wrong model and a line in a log.

For prefetching, `auto_mark=False` and `mark_trained(task_indexes)` mark single records, since a shuffling loader mixes batches.

## A finished body that trained nothing

Of 1,000 records, a remainder of gradient accumulation left 232 done but never trained, `drop_last` 88, collecting batches and stopping at `max_steps` 488,
and `except OutOfMemoryError: continue` 128. PyTorch's global step hook shows when steps run. The rules below were compared on paper against those loops.

| Rule | Failure |
|---|---|
| A step covers every batch since the previous step | Passes the caught exception and the collected batches. Returning the remainder is also wrong: its gradient stays in the parameters, and enters the next task. |
| The same, if all steps cover equally many batches | Passes an exception within accumulation, and collecting followed by one step. |
| Count backward passes, by autograd's task ids or the gradients' version counters | Private interfaces. Clipping adds to the counter, and a backward pass that fails half way counts. |
| **A batch counts only if a step ran during its body; `submit` refuses any other unmarked batch** | Chosen. It also refuses correct accumulation, which must now mark its records or use `iter_steps`. |

Two cases needed more than the hook.

- A DataLoader with `drop_last` and a smaller batch size steps during every batch and still drops records. So the first batch looks up the call stack for such a loader.
- A task too short for one step looks like a trainer without an optimizer. It is refused if an earlier task of the client had a step, or if the process has
  created an optimizer and the delta is all zero.

A step that runs although the backward pass was skipped, and any framework other than PyTorch, remain invisible.

## Declining records

A trainer that dropped records got them back in every task, and each finished batch counted as progress, so it held them against other members for ever.

- **A filter before registration** costs no claim, and does not make the record look shared to others. It runs after tagging, so the tag cache does not depend on it.
- **Declining a claimed record closes the session** after the verdict. A release per tag would be cheaper, but breaks P5. No task starts in between, because the close would void it.
- **Marking nothing is not progress.** That alone does not end the livelock, since the trainer's next session competes for the same records.
  So 100 such tasks in a row are an error; a gradient scaler skips about 16.

## Claims of a trainer that stops early

`task.stop()` after one batch held 21 minutes of claims. A task took a whole read-ahead chunk from the hot queue, which the claimer took for the trainer's rate.
After a task that the trainer ended, the client now claims and reads for twice that task's size, and doubles that whenever a task outgrows it. With batches of 32
and `max_records=4096`, it holds at most 192 claims once its first claim of 1,000 is used up.

## Smaller decisions

- **`load_model` is pinned per task.** `weights - task.load_model()` is the obvious way to compute a delta. With "newest at each call"
  it would silently subtract other members' updates.
- **One open task per client, abandoned when the next is requested.** Abandoning when the generator closes would break
  `task = next(client.iter_tasks())`, where it closes at once.
- **`iter_tasks` yields to the loop once before it abandons.** A `submit` that was just passed to `create_task` has not started yet.
- **The client owns a submission, not its caller.** Cancelling the caller must not leave the verdict unknown, because the records could then
  be neither dropped nor queued again.
- **A malformed line is raised at the next task, not at once.** Tagging runs far ahead of training, and failing at once would discard up to
  an hour of valid work. A changed file is raised at once, since the session then holds records that it cannot train.
- **Update ids are `<session>-<counter>`.** They are unique without randomness, also when a simulated client restarts with the same seed.
