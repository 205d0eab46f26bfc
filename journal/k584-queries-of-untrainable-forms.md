# K584: `exclude` reported chats as excluded that were then trained

**Found by** a model testing the client. pandas had stored each message as a string of JSON; 8 chats were reported as excluded, and all were trained.

**Cause.** Queries tagged any list or object, although the recipe trains only texts and chats.

**Fix.** In a run with a recipe, a query refuses a row that has a list or an object unless all its selected values are chats, as the trainer does. A number still passes, since it has the tag of its string.

**Test.** `test_a_query_refuses_a_form_that_the_recipe_cannot_train` in `tests/sources/test_run_identity.py`.

**Cost.** Records of other forms, which only a member's own conversion can train in such a run, cannot be queried there.
