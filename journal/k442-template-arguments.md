# K442: a recipe dropped `chat_template_kwargs`, and did not tag `tools`

Found by a model testing recipes.

**Symptom.** Answers were trained without their instructions. Chats that differ only in their tools were skipped as duplicates.

**Cause.** The encoder passed only `tools` to the template, and the tag covered neither column.

**Fix.** Both columns reach the template, and arguments that name an option of the tokenizer make the record invalid. From identity version 4, a run with a recipe tags them with the chat. A chat without them keeps its identity. Without a recipe, the member names them in `text_field`.

An existing run keeps its tags. Refusing every row with tools there would stop correct runs, so a row is invalid only if an earlier row of the same scan has its messages and other variables.

A row that lacks both fields now counts as having empty ones, as it does in Parquet. That takes 8 bytes per chat until the first row with variables, and two hashes per chat from then on.

**Not covered.** In an existing run, such a pair is unnoticed across members or sources, and across a resumed scan. Between members no fix is possible: the registry sees only the tag, which may not change.
A member cannot tell whether a done tag had its own tools, and refusing every such row would refuse true duplicates.

**Cost.** In a run with a recipe, each row is decoded once more while it is tagged, and `train` does not share its index with the queries. An existing run keeps two hashes in memory for each chat with these fields. The time was not measured.

**Tests.** `tests/sources/test_run_identity.py`, and `test_template_arguments_reach_the_template_but_not_the_tokenizer` in `tests/integrations/test_recipe_text.py`.
