# K741: `train_task` refused tokenizer options in `chat_template_kwargs`

**Found by** a model testing the connectors. A row with `{"add_generation_prompt": false}`, which 0.5.0 trains, raised `InputError` in a run without a recipe.

**Cause.** The check for omitted messages reused the recipe's rule that a record sets no option of the tokenizer.

**Fix.** That rule applies only to a recipe. The check uses the row's `chat_template`, as TRL does, and ignores the other options.

**Test.** `test_a_row_may_have_tokenizer_options` in `tests/integrations/test_trl_chats.py`.

**Regression.** A model testing this fix found that a row with `truncation` was done without its answer. That option is refused again. Test: `test_a_row_with_the_truncation_option_is_refused`.
