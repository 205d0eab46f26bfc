# The Trainer and SFTTrainer on the planner

**Problem.** `train_task` put each item's index into the item and the batch, called the collator again to learn what it had dropped, hooked every gradient, and read the loss scale from the device
in each step. It called `Trainer.train` a second time to finish split records, so callbacks and loggers saw two runs. It always built a plain `Trainer`, which ignores the fields of an `SFTConfig`:
with `completion_only_loss=True`, prompts were trained. `SFTTrainer` itself could not be used.

## Where the planner enters

| Option | Result |
|---|---|
| Give the trainer a dataset, and observe its batches | The previous design. Accelerate's loader repeats, drops and prefetches items, and each of those needed a detector. |
| Map `TrainingArguments` to `train_model` | Not built. It would repeat the trainer's optimizers, evaluation, logging and callbacks, and lose a subclass's loss. |
| Keep the trainer's loop, and replace only the source of its batches | Chosen. A class that precedes the member's in the method resolution order takes each step from the `StepLoader` in `get_batch_samples`. |

Three facts in the source of Transformers 5.27 shaped it.

- The loop also steps whenever its running batch count is a multiple of `gradient_accumulation_steps`. After one short step, which the planner makes to keep a record whole, later steps would be cut in two.
  A short step is therefore preceded by empty inputs, which never reach the model.
- A callback's stop leaves the loop over epochs, so further passes cannot be further epochs. They run inside an override of `_run_epoch`. That method is private, and `make test-latest` covers it.
- A linear schedule is at 0 after its last step. A pass that does not fit into the rest of the schedule gets a new one.

Whether an FP16 step was applied follows from the scale before and after it, as a flag on the device. A test counts the reads of scalar tensors per step, and finds as many as in a plain `Trainer`.

Callbacks that clear the gradients to skip a step are common, and 0.4.0 promised that their records return. If a callback defines `on_pre_optimizer_step` or `on_substep_end`, the connector computes on the device
whether any gradient is nonzero before and after it. Comparing the tensors' version counters would be cheaper, but misses `grad.data.zero_()`. The flag of `on_substep_end` is read at once, since it may differ between ranks.

The first version counted a batch as soon as it was passed to `training_step`. A subclass that returns early from that method, as after running out of memory, then made records done without a gradient.
A batch now counts once `accelerator.backward` has returned for it and the model has a gradient tensor; anything else abandons the attempt.

## TRL

`SFTTrainer` tokenizes, labels, filters and packs its whole dataset in its constructor. The connector lets it do all but the packing, with an index column that shows which examples remain.
TRL's packing drops that column, and sorts by length, which scatters the parts of a long example over the epoch; a stop would then split many records. So the connector cuts examples as `bfd` and `bfd_split` do,
the planner fills the rows, and TRL's collator gets them with `seq_lengths`. `wrapped` cuts wherever a row ends, so its labels depend on the neighbors, and nearly every step splits a record. It is refused.

In 11 configurations on one rank and one on two ranks, the sequences and labels equal those of TRL's own loader. Without packing and in the same order, the trained weights are equal bit for bit.

`peft_config` is refused: each task has a new trainer, which would add another adapter. Each `SFTTrainer` also wraps the base model's `forward`, and several options add hooks, so those are removed after each task.

## The review of the options

| Fields of `TrainingArguments` and `SFTConfig` | Treatment |
|---|---|
| Those that the replaced methods read: batch size, accumulation, `max_steps`, `num_train_epochs`, `train_sampling_strategy`, `length_column_name`, `dataloader_*`; also `data_seed`, `split_batches`, `non_blocking`, `shuffle_dataset` and packing | Implemented. A test extracts the names from the source of those methods, so a new one fails it. |
| Those that repeat, discard or shard training | Refused; `docs/huggingface.md` lists them. |
| `resume_from_checkpoint` | Refused. Only a script reads it, to pass it to `train`, and here the connector is that script. |
| Layer-wise and LOMO optimizers | Refused. They step during the backward pass, so a discarded batch is already in the weights. The hooks of a layer-wise one also stay on the parameters, and would step in the next task. |
| `batch_rebalance` with several ranks | Refused. It was silently random before, as was `group_by_length`, which now works. |
| A subclass's own fields | Refused unless `trainer_class` is given. Refusing only values other than the defaults would accept a default `DPOConfig`. |
| All others | The trainer reads them, in code that is not replaced. |
