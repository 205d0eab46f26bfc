# K433: SFTTrainer trained only the first 1,024 tokens of a done record

Found by a model testing the training connectors.

**Symptom.** In a run without a recipe, a record above `max_length` was done for all members with only its first tokens.

**Cause.** The connector left TRL's truncation on, which is the default with and without packing.

**Fix.** Every run splits a long example as a recipe run does. `max_length` is no request for truncation: `SFTConfig` does not
show whether a member has set it, and with packing it is the length of a row. A member truncates in `transform`.

**Cost.** A long record takes more steps, and its later sequences lack the earlier context.

**Failed attempt.** The first windows had only `input_ids` and `labels`, which broke a collator that reads another column.

**Remaining.** TRL does not prepare a dataset with images, and its collator truncates those examples (read from its source).

**Test.** `test_each_label_of_an_example_above_max_length_is_trained_once`.
