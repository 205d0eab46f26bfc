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

The list also demands the exact tokens of `apply_chat_template` for both forms, and no declined record. So their text can be neither refused nor kept, for example by a changed template.
A recipe can select a template that keeps it, such as TRL's `deepseek_r1_distill_training`.

**Reasoning outside the loss.** A model testing the clients found four of TRL's training templates that render the last reasoning before `{% generation %}` unless `enable_thinking` is set.
With `assistant_only_loss`, the reasoning's marker must now be among the labels if it is rendered. That encodes a chat with reasoning once more.
The first version missed a `<think>` block in a text part, as a model testing recipes found; parts now get the marker too.
It also found a rendered block refused because the template omitted a copy in `reasoning_content`. A block that contains the text of those keys now counts as a copy.

**Collators.** With images or `skip_prepare_dataset`, the collator renders the chats. `collator_chats.py` observes its calls of `apply_chat_template`, and checks each chat with that call's arguments, before the step.
Checking the examples with the tokenizer's template would refuse a collator that has its own format. A part of a longer chat is ignored, because collators render prefixes to find a label mask.
A collator that uses another tokenizer object than `processing_class` is the member's own code, and is not checked. The tests use a processor that ignores the pixels.

**Tests.** `tests/integrations/test_recipe_text.py`: the tests with `template` in their names, and `test_a_chat_that_the_template_omits_is_refused` in `test_trl.py`; `test_trl_chats.py`.
