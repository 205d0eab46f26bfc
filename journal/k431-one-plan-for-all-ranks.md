# K431: ranks that planned from different inputs trained a record twice

Found by a model testing the training connectors.

**Symptom.** With two ranks and a random `formatting_func`, or a seed that depends on the rank, one accepted update had
some records on both ranks.

**Cause.** Each rank tokenized the examples and computed the plan by itself, and checked only its own plan for repetitions.

**Fix.** `StepLoader.plan_steps` returns the plan of rank 0 on every rank, and SFTTrainer's items are those of rank 0. The
existing check for a repeated index in a planned step therefore covers the batches of all ranks.

**Cost.** One broadcast per plan, and one of the tokenized items per task. Neither was timed.

**Test.** The case `unequal_inputs` of `test_several_ranks_train_each_packed_sequence_once`.
