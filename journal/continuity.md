# Continuity replaces the search for checkpoints

**Problem.** The client reconstructed a tree of weight states, fitted scaled checkpoints by least squares, suspended attempts, read a collator's stack frames and searched a module's bytecode.
Correct and wrong programs make the same calls ([K300](k300-rollback-in-own-loops.md)), so each fix moved the boundary between misses and false refusals (K621, K623, K641, K672).

**Rule.** A step starts from the weights of the previous step or the load, and the submitted tensors are the last weights. Anything else is declared. The client no longer works out *which* steps a rollback has undone.
One class, `WeightLog`, serves own loops and the connectors, which had separate checks. An undeclared write is refused if it

- returns all parameters, or one of at least 32 values, to an earlier checksum;
- gives a state that a load or a step of another attempt has left; or
- changes over half of the values.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| What is "most weights"? | Most tensors, which the checksums show; most values | Values, from a sample of 65,536. A clamp touches every tensor and few values. |
| How is a write in a forward pass known? | Hooks on the model; version counters; a sample at the start of each batch | The sample. Hooks need the model and break `fullgraph` compilation, and `.data` bypasses the counters. So any inexact write between a batch's start and its step passes, as in 0.6.0. |
| One log per model or per optimizer? | | Per optimizer, continued from the load's. A loop with one optimizer per parameter would otherwise scan the model hundreds of times per step. |
| How is a delta compared? | A tolerance; exactly, in the narrower dtype | Exactly. Any tolerance accepts the checkpoint before a small step. A sample pairs tensors with parameters, since an optimizer has no names. The whole values confirm a pair, since a sample misses sparse steps. |
| Keep the version counters? | | Yes. They refuse an inexact `load_state_dict` in a sparse model, which 0.6.0 refused and the sample cannot see. |
| Must every collator of untokenized items declare? | | Only that of `SFTTrainer`, whose check was deleted. For all others it would refuse `collate_fn=list` and every image collator, to find only a placeholder. |

## Two gaps of the first version

Both accepted a program that 0.6.0 refused or handled correctly, and both now have tests.

- "A load always restarts the attempt" is not enough. A program of 0.6.0 that loads, evaluates and restores its trained weights *inside* `edit_weights` would have trained its records twice.
  So the load keeps the checksums of the weights that it discards, and a return to them is refused even if it is declared.
- An unchanged tensor passed as a frozen one, so the initial weights with `allow_unchanged=True` were accepted after steps.

## Comparison with 0.6.0

Forty small programs ran on both releases, with an exact F32 model, an exact BF16 model and a model with rotated updates. One counter per record showed how often it was in the update.

| Program | 0.6.0 | First version | Cause and rule now |
|---|---|---|---|
| Loads, evaluates and restores in the last batch | 40 done, 40 trained | 4 done, 40 trained | The load's log was read only after a step. It is now read at the submission too, and the program is refused. |
| Keeps its best checkpoint in a second loaded model | Refused only with exact updates | 40 done, 16 trained, with rotated updates | An encoded delta cannot be compared, so `submit_weights` passes the parameters of a model without steps. |
| Rolls back inside its optimizer's `step` | Refused | 40 done, 28 trained | Every write in a step counted as that step. One that returns to a state before the step is now refused. |
| Retries deterministically, and clamps after each step | Accepted | Refused | The retry reached the discarded weights. They now count as restored only before the first step. |
| Rounds F32 master weights into a BF16 model | Accepted | Refused | The delta of rounded weights is not the rounded delta. Both are accepted. |
| Normalizes a small layer that has its own optimizer | Accepted | Refused | Half of the values were counted per optimizer, and are now counted over all. |
| Has a local parameter of the shape of a frozen tensor | Accepted | Refused | They differ only if the parameter started from that tensor's base. |

A limit of 16 logs refused a task that steps more copies of its model, since the submitted copy had none (K865). Evicting the logs of freed copies made the verdict depend on the garbage collector, through an optimizer's reference cycles.
Logging only an exact copy of the newest log still refused an edited copy, and layers with their own optimizers. Now every copy has a log: the first 16 stay, and so do the latest 1,024, with short samples that need about 64 MB in all.
At the submission, a later log is dropped if a further copy has stepped from its last state, or an earlier one from its first. So an exact copy that lacks steps stays refused. An inexact one passes, as it does among the first 16 (K300).

A `DeclaredBatch` of `SFTTrainer` hid a template that omits text. A row that equals the trainer's own rendering of a chat shows which template was used, so that chat is checked. That missed another template, added text and truncation, all of which 0.6.0 had refused (K866). So the observer of `apply_chat_template` is back beside it, although it reads a stack frame for a method that was bound earlier.

## FP16

The review proposed an error at the minimum loss scale. A record that always overflows would then stop its member until someone filters it. Instead the probe passes are gone, and one rule remains:
a record that is skipped at the minimum scale gets its own step at the start of the next pass or task. After three failures, the last at a task's initial weights, it is declined.
The test for a diverged task stays, because 0.6.0 refuses such an update.

Separate steps add to an own loop's count. Cutting the plan to its original length would fit any schedule, but would split a last task of one step into updates of one record each, which reveal their texts.
So the loop ends at the first step with learning rate 0, which trains nothing. A scheduler that raises past its length, as `OneCycleLR` does, still fails (K621).

## What remains

The change deleted 1,450 lines of source and added 1,207, far from the expected net 1,500. The comparison of deltas, the version counters and the isolation of FP16 records had to stay.

K300 keeps the cases in which nothing is discontinuous: a placeholder, a removed row, and marked steps of a copy. `wrappers.py` still scans the heap for DDP, and `optimizer_step.py` finds a `GradScaler` on the stack.
Both identify an object rather than guess at a program, and without them wrong programs of 0.6.0 would pass.
