# K450: a timed validation, selective checkpointing, and chats beside texts crashed the connectors

Found by a model testing the training connectors.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| `val_check_interval` is a duration | Lightning then sets only `_val_check_time_interval`, and the connector read `val_check_interval` first. | It tests the duration first. | `test_lightning_trains_with_a_timed_validation` |
| `gradient_checkpointing_kwargs` has `selective` | Two fields are one dictionary, from which TRL removes that key. The connector made two copies. | Each dictionary is copied once. | `test_copied_arguments_share_a_dictionary_if_the_original_ones_do` |
| A task has chats and texts | TRL prepares a dataset in the form of its first example. After a chat, texts silently lacked their end-of-text token. | Each form has its own dataset. | `test_each_form_in_a_task_gets_the_tokens_that_it_has_alone` |
