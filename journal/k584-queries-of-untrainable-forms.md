# K584: `exclude` reported chats as excluded that were then trained

**Found by** a model testing the client. pandas had stored each message as a string of JSON; 8 chats were reported as excluded, and all were trained.

**Cause.** Queries tagged any list or object, although the recipe trains only texts and chats.

**First fix, replaced.** A query refused every list or object that the recipe's trainer refuses. A model testing that fix found that ShareGPT chats, which a member trained with its own `split_row`, could not be excluded at all: 8 of 8 were trained.
The recipe does not limit what members train, so no refusal of a query may be final.

**Fix.** In a run with a recipe, a query refuses only serialized messages: a chat as one string, or a list that has a JSON object as a string. `--allow-other-fields` confirms both, and the error names it. Training ignores that option.

**Tests.** `test_a_query_accepts_any_form_without_serialized_messages` and the two tests after it in `tests/sources/test_run_identity.py`, and `tests/sources/test_query_confirmation.py`.

**What remains.** A query in another form than the trained one, such as ShareGPT's where members store `role` and `content`, succeeds and matches nothing. A query cannot know which form members hold ([K683](k683-query-in-another-form.md)).

**Regressions of this fix.** A model testing it found three. The option, which a renamed field requires, also disabled this check, so 8 records that were reported as excluded were trained; it now confirms serialized messages only under the recipe's field names.
Escaped keys within any JSON value counted as a message's; they now count only if the list's items are quoted. Both have tests in `tests/sources/test_query_confirmation.py`. `evaluate --scorer`, which tags nothing, now [skips the check](k642-scorer-with-renamed-field.md).

**Cost.** Serialized messages in a renamed field must be renamed before a query takes them.
