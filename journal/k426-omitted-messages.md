# K426: chats were done although the template omitted their text

Found by a model testing recipes, and by one testing record files.

**Symptom.** Content in parts, another key or role, or `chat_template = "chatml"` gave sequences of markup alone, and the records were done.

**Cause.** Nothing compared the rendered text with the record.

**Fix.** `check_messages_rendered` renders a copy of the chat with a unique marker at the end of each content, part and tool call, and requires every marker. A search for the text itself would refuse templates that trim, escape or drop reasoning, and would miss an omitted message that repeats another. `init` and members run the same check on a sample chat.

Of 117 templates in TRL's package, 114 accept a plain chat with reasoning; the other three omit string content. Two of Mistral's also omit a system message, so such chats are now invalid.

**Failed attempt.** Retrying a tool call with `content=None` had no effect, because Transformers removes null members of a message.

The first version refused gpt-oss chats, whose template drops the content beside an earlier tool call as reasoning, and ignored other keys beside an empty `content`. Beside a blank `content`, only keys that usually hold text must be rendered, because requiring all refused metadata. Content beside a tool call now passes if it is rendered while its turn is the last.

**Cost.** Each chat is rendered twice; the time was not measured.

**Reasoning and parts.** The last message's reasoning gets a marker of its own, and a list of parts must not appear in the result as its serialization. `train_task` checks every chat that TRL is about to render, after the `transform`, with the template that TRL uses.

Two published templates lose text in ordinary chats. SmolLM3's never renders `tool_calls`, and DeepSeek-R1-Distill's removes every `<think>` block, the last one too.
Refusing all such chats failed the list of correct uses, which has a `<think>` block before an answer, and a call without arguments whose name is among the rendered tools.
Those two forms are accepted although the template omits them, and have an expected failure. SmolLM3's other tool calls are refused.

**Not covered.** `train_task` does not check chats that a collator renders: those of a dataset with images, or with `skip_prepare_dataset`.

**Tests.** `tests/integrations/test_recipe_text.py`: the tests with `template` in their names, and `test_a_chat_that_the_template_omits_is_refused` in `test_trl.py`.
