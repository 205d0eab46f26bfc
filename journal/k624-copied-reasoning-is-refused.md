# K624: reasoning in both a `<think>` block and `reasoning_content` was refused although it was rendered

Found by a model testing the recipes' checks of chat templates.

**Symptom.** The last message of a chat has its reasoning in a `<think>` block before the answer, and a copy in `reasoning_content`.
With a template that renders only `content`, such as Qwen2.5's, `bodega train` exits with "the chat template omits the reasoning". Release 0.5.0 trains these chats with all of their text.
The same record without `reasoning_content` is accepted.

**Cause.** `_check_last_reasoning` marks the copies of the reasoning, and requires one marker in the rendered chat.
It does not mark a block before an answer, because a template may remove that by design, so the rendered copy does not count.

**Fix.** The check also marks the block if it contains the text of the reasoning keys. It costs nothing.

**Tests.** `test_a_rendered_block_suffices_only_for_a_copy_of_its_reasoning` in `tests/integrations/test_recipe_text.py`.
