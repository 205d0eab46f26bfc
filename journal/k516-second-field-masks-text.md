# K516: a second identity field took the text out of TRL's loss

Found by a model testing clients.

**Symptom.** Without a recipe, `text_field=["text", "language"]` trained only the language, and the records were done.

**Cause.** `build_example` made any first field the prompt, even a column that TRL trains.

**Fix.** It refuses such a column as the prompt, and `prompt` as the completion.

**Cost.** A real pair such as `["text", "summary"]` needs a `transform`.

**Tests.** `test_a_column_that_trl_trains_does_not_become_the_prompt` in `tests/integrations/test_recipe_text.py`.
