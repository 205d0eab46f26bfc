# K583: chats from `Dataset.to_csv` were trained as raw JSON, and a second time

**Found by** a model testing the client: 8 of 8 done chats were trained again.

**Cause.** A recipe for `messages` took any string in that field for a text, unless a pattern recognized it. `to_csv` writes `['{"role":...}' '{"role":...}']`, which the pattern does not.

**Fix.** Where the recipe says `"messages"`, every string in that field is invalid for training. Text files and `bodega.Texts` have no fields, and are trained as before.

**What remains.** Fields of other names, such as `prompt` and `completion`, may hold texts or chats, so only the pattern applies to them, and to queries. It now also recognizes a list whose objects are quoted, but may miss the next writer's form.

**Tests.** `test_string_in_the_field_messages_is_invalid` and the test after it, in `tests/sources/test_run_identity.py`.

**Cost.** In such a run, plain texts under the name `messages` must be passed as text files or `bodega.Texts`, which gives the same tags.

**A regression of the first fix.** Queries refused every string in the field too. A model testing the fix found that `exclude` then refused 8 plain texts, which a member of 0.5.0 trained. Queries now use the pattern, with the confirmation of [K584](k584-queries-of-untrainable-forms.md).
