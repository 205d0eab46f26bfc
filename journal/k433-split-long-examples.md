# K433: SFTTrainer trained only the first 1,024 tokens of a done record

Found by a model testing the training connectors.

**Symptom.** In a run without a recipe, a record above `max_length` was done for all members with only its first tokens.

**Cause.** The connector left TRL's truncation on, which is the default with and without packing.

**Fix.** Every run splits a long example as a recipe run does. `max_length` is no request for truncation: `SFTConfig` does not
show whether a member has set it, and with packing it is the length of a row. A member truncates in `transform`.

**Cost.** A long record takes more steps, and its later sequences lack the earlier context.

**Failed attempt.** The first windows had only `input_ids` and `labels`, which broke a collator that reads another column.

**Images.** TRL does not prepare such a dataset, and its collator truncated the examples. They cannot be split, so the connector collates them whole and refuses one
above `max_length`. The test uses TRL's collator with a tokenizer in place of an image processor.

**A regression.** The first fix ignored `truncation_mode="keep_end"`. It is not the default, so it is a request for truncation, and TRL applies it again.

**Tests.** `test_each_label_of_an_example_above_max_length_is_trained_once`, `test_example_with_images_is_refused_instead_of_truncated`.
