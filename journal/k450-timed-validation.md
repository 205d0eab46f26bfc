# K450: `fit_task` crashed if `val_check_interval` was a duration

Found by a model testing the training connectors.

**Symptom.** AttributeError after the first batch of every task.

**Cause.** For a duration, Lightning sets only `_val_check_time_interval`, and the connector read `val_check_interval` first.

**Fix.** It tests the duration first.

**Remaining.** The other crashes of K450: TRL's `selective` checkpointing, and chats beside texts.

**Test.** `test_lightning_trains_with_a_timed_validation`.
