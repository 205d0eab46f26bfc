# Plan the steps, instead of inferring what a loop has trained

## Problem

Release 0.4.0 let a member's collator and loop do anything with a task's items, and then inferred which were trained. It called the collator again with items removed or changed and the random state replayed,
walked autograd graphs, compared the model's inputs with the batches, and inspected stack frames for prefetchers. Every round of testing found another program that it misjudged (K22, K23, K24, K177, K194, K245).

No further detector could end that. `value if value > 0 else 0.0` is both a placeholder for a bad record and a correct clamp. One backward pass for two batches is both a summed loss and a skipped batch.
An iteration without a backward pass is both a skipped step and a prefetcher. The detectors also read tensor values in every step, which synchronizes a GPU.

## Options

| Option | Result |
|---|---|
| More inference | Not built, for the reason above |
| Only a loop that the library owns | Exact, but breaks every program of 0.4.0 |
| Every loop must mark its records | Breaks them too, and a forgotten mark trains a record twice |
| **One planner; a loop that the library owns; and for the member's own code a contract, with a refusal wherever its calls have two meanings** | Chosen |

`planner.py` assigns items to steps, ranks and packs. `step_loader.py` executes a plan for `train_model`, `iter_steps` and `train_task`. `item_states.py` derives each record's mark from its items, and a record with
both trained and untrained items, or with a step whose outcome has not been read, blocks the submission. The remaining checks can only refuse; none selects the records of a step.

## The planner

| Question | Chosen | Rejected |
|---|---|---|
| A record that does not fit into the current step | The first of the last eight steps with room, or a new one. Later records fill the gap. | Always a new step: records of just over half a step would leave every step half empty even if short records follow. |
| A record longer than a step | It starts in the last step's free rows. | Steps of its own: with 9 windows and 8 rows, every second step would have one row. |
| Stopping at a boundary that splits a record | Only the rest of the split records is planned again. | Continuing to the next boundary that splits none: with long records there may be none. |
| Shuffling | By record | By window, as in 0.4.0: a stop then had to finish nearly the whole task. The price is that a book's windows are in consecutive steps. Its effect on the loss was not measured. |
| Packing | Whole items by first fit; only an item longer than a row is cut. | Concatenating and chunking has no padding, but splits a record at nearly every boundary. For 60 paragraphs of the GPL in rows of 64 tokens, first fit padded 438 of 4,480 positions. |
| When `transform` runs | In the workers, unless packing needs the lengths | Before planning: no batch could become empty, but all images of a task would be decoded in one process and held in memory. |

## Skipped steps

`GradScaler` lowers its scale exactly when it skips a step, so comparing two copies of the scale on the device gives a flag without a read. The comparison alone is wrong once a loss that is never finite has driven the scale to 0,
which cannot fall further, so the flag also requires a normal number. The flag selects between the current and the saved BatchNorm statistics with `torch.where`. All flags are read together after the plan.

A skipped step is repeated only if it splits a record, or if no step was applied. Repeating every skipped step would halve the scale 32 times in each task that has one record with a NaN loss.
Abandoning the attempt would lose a task whenever the scale grows, which is every 2,000 steps.

## Collators

The first version accepted any batch with as many rows as items. Four items of 300 tokens, chunked into rows of 256, are four rows and lack 176 tokens. The second also compared lengths, and still accepted a filler row without a mask
and a copy of another item, both of which 0.4.0 had recognized. Now a tokenized item needs a row that contains it or is a slice of it. So a collator that rewrites tokens, as span corruption does, must return a `DeclaredBatch`.
For untokenized items a placeholder cannot be recognized: a tokenizer that maps a text to one token is the same function as a filter with a filler.

Milliseconds for a batch of 16 items of 100 to 512 tokens, including the collator's own 0.7 to 1.3, in three alternating runs on a shared machine:

| Collator | 0.4.0 | Now |
|---|---|---|
| Pads | 3.95, 5.60, 5.44 | 1.52, 2.21, 1.36 |
| Pads and truncates | 3.90, 4.14, 6.33 | 1.72, 2.68, 1.76 |

Tokens were counted in the batch, by its mask or else its labels, so eight records with masked prompts counted 832 when padded and 80 when flattened. They are now counted in the items.

## A loop of the member's own

`optimizer.step()` is the statement that all batches are trained. Trusting it without any check would have turned three usual programs, which 0.4.0 handled, into silent losses: a batch skipped after an out-of-memory error,
`zero_grad` inside the accumulation loop, and a prefetcher. So `backward_monitor.py` counts backward passes on the host, and the step is refused unless each batch had one or the loop marks its batches.

In-place zeroing and clipping look alike on the host, since both advance the gradient's version counter, as DDP's reduction does. The monitor therefore keeps a flag on the device for a sample of the gradients.
On a GPU it is read when the loop ends, and abandons the attempt.

With several ranks, 0.4.0 yielded `None` for a batch whose items were all left out, and a loop that skipped it deadlocked in DDP. Only a whole iteration's gradients can be zeroed from outside the loop,
so `iter_steps` divides such a step until each rank has either its own batches or fillers.

Two ways to accept a `continue` before the backward pass without a statement were considered and dropped. A forward pass in the skipped iteration is also what a prefetcher that embeds its batches has.
A later backward pass during the iteration over the current list is also what a prefetcher of single batches has.

### What the first contract gave up

A model that tried to refute the contract found programs that 0.4.0 documented or refused, and that now lost records silently. Of 24 done records, a loop body that removed rows had trained 21, a rollback by `copy_` 20, and a step before the last backward pass 12.
I had argued that such programs cannot be told from correct ones. That is true, but it is a reason to refuse both until the caller says which it is, not to accept both. Each now meets a rule on the host:

| Program | Refused because | Statement |
|---|---|---|
| Removed rows | The rows at the model's input are no multiple of the batches' (`input_counter.py`) | `batches.mark_trained()` |
| A backward pass after the step | The rows were not counted | The same |
| A rollback in place, or a restore after a load | The version counters of all trained parameters advanced outside a step | `edit_weights` |
| A plain loop's step on a stale gradient | The gradients are the same tensors, and no backward pass has run. Comparing their version counters failed, because clipping advances those. | `batch.mark_trained()` |
| A loss of another model, or `zero_grad` in `compute_loss` | The gradients are `None` | |
| A copy in an untokenized item's row | Two rows are equal, and their texts share no prefix or suffix that could fill a row. Without that exception, shared boilerplate was refused at a random time. | `DeclaredBatch` |
| `[CLS][SEP]` in an item's row | Only the longest rows of a batch can be truncations | `DeclaredBatch` |

A [sample of the values](task-attempts.md#a-sample-of-the-parameters) shows a rollback through `.data`. Host state does not show a write to only some parameters, or rows that bypass the loaded model or are repeated up to the batch's size.
With a process group, writes before the first step are allowed, because DDP's constructor makes them.

## Ctrl-C

A trace function raised `KeyboardInterrupt` at every eleventh line of 0.4.0's connector during two steps. One of 266 interrupts left a gradient hook that referred to a half-constructed object, and the next backward pass raised `AttributeError`.
Removal of a hook can always be interrupted, so a hook now does nothing unless its owner is alive and open. None of 695 interrupts, at every third line, left a failing model.

## Tests

`test_planner.py` checks the planner's rules on random tasks. `random_member.py` gives each token a random weight and trains with random windows, packing, stops and overflows on a real cluster, on one rank and on three.
Before each submission it compares the weights, the statistics, the marks and the token count. Nothing has run on a GPU; the tests count the calls that would read one.
