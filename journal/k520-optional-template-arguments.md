# K520: TRL failed if only some rows had `chat_template_kwargs`

**Found by** a model testing the client. Every such task raised TypeError, and `tools` from Parquet were trained with their null members.

**Cause.** `build_example` passed both fields unconverted, and a row without one got null, which TRL does not accept.

**Fix.** With a recipe, both come from `read_template_variables`, as for the tag and for `bodega train`. In every run, missing arguments are an empty object.

**Tests.** `test_trl_gets_the_template_variables_that_were_tagged` in `tests/integrations/test_recipe_text.py`, and `test_the_template_gets_each_value_unchanged` in `test_trl_chats.py`.

**Cost.** None.
