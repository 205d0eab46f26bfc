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
| Refuse to submit until the user says which | Always right, but it breaks programs that follow the published rule ("covers the batches that the loop finished"). |
| **Leave it uncovered, and warn if it was read and not marked** | Chosen. |

A batch whose texts were never read cannot be in the delta, so the commonest `break` needs no warning. `task.stop()` ends the loop after
the body, which is what "train, then break" means. The warning comes before anything is sent, so a warnings filter turns it into the third
option. The remaining risk is a user who trains, breaks and ignores the warning.

Refusing by default was examined a second time. `if too_long(batch.texts): break` and `train(batch.texts); break` make the same
calls, so any default that protects the second also fails the first, which follows the published rule. Returning a rejection
instead of raising only turns the failure into a loop that never gets an update accepted. The default stayed. The text is now also
logged for each update, because Python shows a warning once and training scripts often ignore all warnings.

For prefetching, `auto_mark=False` and `mark_trained(task_indexes)` mark single records, since a shuffling loader mixes batches.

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
