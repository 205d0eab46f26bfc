# K529: a chat's template variables were tagged differently in each format

**Found by** a model testing training, before identity version 4 was released. After a conversion from JSON Lines, done and excluded chats were trained again.

**Causes.** The readers converted and checked only the columns that `text_field` selects, so a MAP in `tools` became a list of pairs, and a date in `chat_template_kwargs` a timestamp's string.
A Dataset's `Json` feature also parses with pandas, which reads 0.7 as 0.7000000000000001. That affected selected fields too.

**Fix.** With a recipe, both columns get the conversions of selected fields, and from identity version 4 their spelling check. From that version, a Dataset's tagged JSON columns are parsed from its Arrow table. Existing runs keep their tags.

**What remains.** A Dataset with a format or a transform gives its own values. `datasets` rounds a number to ten decimals when it stores a `Json` value, which no reader can detect.

**Cost.** Such a Dataset's JSON columns are parsed twice; not timed.

**Tests.** `tests/sources/test_run_identity.py` and `tests/integrations/test_datasets_json.py`.
