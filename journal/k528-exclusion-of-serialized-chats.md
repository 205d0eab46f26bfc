# K528: an exclusion of serialized chats blocked nothing

**Found by** a model testing the client. `exclude` accepted eight chats as strings of JSON, and all were then trained from their lists. Strings of ShareGPT's messages were trained as raw JSON.

**Cause.** Only the trainer checked for such strings, and only for the keys `role` and `content`.

**Fix.** In a run with a recipe, every row is checked before it is tagged, for every command. The check also knows `from` and `value`, and a list inside an object.
A model testing training found that the first fix left out `bodega.Texts` and text files, which have no rows. Their texts are checked too.

**Tests.** `test_a_query_refuses_a_serialized_chat_that_the_recipe_cannot_train` and the test after it, in `tests/sources/test_run_identity.py`.

**Cost.** Such strings that 0.5.0 has trained can no longer be attested or looked up in that run.
