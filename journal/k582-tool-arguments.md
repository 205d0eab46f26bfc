# K582: a tool call was done without its arguments

**Found by** a model testing the clients, with Qwen3.5's template and LangChain's key `args`.

**Symptom.** Chats were done with 1,024 tokens, although their arguments had 16,320.

**Cause.** All strings of a call had the same marker, so the rendered name satisfied the check.

**Fix.** As for [K581](k581-answer-before-reasoning-tag.md), each argument has its own marker. In a call without the key `arguments`, every object or list counts as its arguments, and so does a string under a usual key.
Requiring every member was rejected, because templates rightly omit `index`, `call_id` and signatures.

**Remaining.** The values within one argument share a marker.

**Tests.** `test_a_template_must_keep_every_argument_of_a_tool_call` and the next one in `tests/integrations/test_recipe_text.py`.
