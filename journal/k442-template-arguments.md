# K442: a recipe dropped `chat_template_kwargs`, and does not tag `tools`

Found by a model testing recipes.

**Symptom.** Answers were trained without their instructions. Chats that differ only in their tools are skipped as duplicates.

**Cause.** The encoder passed only `tools` to the template, and the tag covers neither column.

**Fix.** Partial. Both columns reach the template, and arguments that name an option of the tokenizer make the record invalid. They are still not tagged, which needs a new identity version.

**Cost.** None.

**Tests.** `test_template_arguments_reach_the_template_but_not_the_tokenizer`, and the expected failure `test_chats_with_other_tools_are_distinct_records`, in `tests/integrations/test_recipe_text.py`.
