# K518: `train_task` changed a chat's values before TRL rendered it

**Found by** a model testing the client. With one chat of content parts in the task, five of seven records were done without their answers, such as `"4217"`.

**Cause.** `datasets` stores a field of mixed types as JSON. Its codec parses a string that is valid JSON, and rounds floats.

**Fix.** TRL prepares an `IterableDataset` whose rows have the examples' own values, wherever JSON can hold them. No Arrow table lies between those and the chat template.

**Tests.** `test_the_template_gets_each_value_unchanged` in `tests/integrations/test_trl_chats.py`.

**Cost.** Each value is copied once, and `dataset_num_proc` has no effect on a task's examples. The time was not measured.
