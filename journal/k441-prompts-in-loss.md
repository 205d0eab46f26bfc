# K441: prompts entered the loss

Found by a model testing connectors, and by one testing recipes.

**Symptom.** Tokenized pairs were trained without their `completion_mask`. Under Mistral's templates, a pair with a system message had its prompt in the loss.

**Cause.** TRL applies the mask by default only if the example has `prompt` and `completion`, which `build_example` removed. Mistral's templates omit the system message of a whole chat, so the prompt's tokens were no prefix of it.

**Fix.** `build_example` keeps both columns beside a `completion_mask`. The check of K426 makes the Mistral pairs invalid. A template that changes the prompt's tokens without omitting a message is not detected.

**Cost.** None.

**Tests.** `test_a_tokenized_pair_keeps_the_columns_that_enable_its_mask` in `tests/integrations/test_recipe_text.py`.
