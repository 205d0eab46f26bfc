# K581: a chat was done without an answer that precedes a reasoning tag

**Found by** a model testing the clients, with Qwen3's template.

**Symptom.** Chats with `<think>a</think>ANSWER<think>b</think>more` were done with 704 tokens, although their answers had 16,320.

**Cause.** The check of [K426](k426-omitted-messages.md) put one marker at the end of each string, and such templates keep `content.split('</think>')[-1]`.

**Fix.** Every unit that a template can omit has its own marker. That now includes each text that is outside the reasoning blocks and precedes a tag. In TRL's 220 templates, the tester's scan
finds no such answer lost, and the chats that it newly refuses are those that lost one.

**Remaining.** Models omit the first `<think>` if the prompt has it, so text before a lone `</think>` is reasoning, which an earlier message may lose. Only a tag after a space, a quote or a parenthesis counts as mentioned.
A model testing recipes found that this refuses `reasoning. </think> answer` in an earlier message. The input is ambiguous, so the refusal stays, and its message advises adding the opening `<think>`.

**Tests.** `test_a_template_must_keep_the_answer_before_a_reasoning_tag` and the next one in `tests/integrations/test_recipe_text.py`.
