# K623: a collator that holds the bound `apply_chat_template` is not checked

**Closed** by [a declaration](continuity.md). The rest of this entry describes release 0.6.0.

**Found by** a model testing the training fixes. It is fixed for Transformers' tokenizers.

**Symptom.** With `functools.partial(tokenizer.apply_chat_template, tokenize=False)` and a template that omits answers, 8 chats were done without them.

**Cause.** `collator_chats.py` shadows the method during the collator's call, but the collator has bound it before.

**Fix.** A tokenizer's `apply_chat_template` calls `self.get_chat_template`, so that method is shadowed too, and reads the chat and the options from its caller's frame. The same check then runs as for a direct call.

**Remaining.** A processor's method calls no such hook. A subclass's override may have changed the chat before the frame is read, so repeating its call could refuse a correct collator. Neither is checked if it was bound earlier.

**Tests.** The three with `bound` in their names in `tests/integrations/test_trl_chats.py`. That of an override is an expected failure.

**Regression.** A model testing this fix found three correct collators that the check made fail. The check now drops `sanitize_control_tokens`, which needs `tokenize=True`, skips a chat whose rendering raises `TemplateError`, which the collator must have caught, and ignores an override without a `conversation` parameter. That costs one more rendering per chat. The tests with `sanitize`, `fallback` and `variadic` in their names cover them.

A model testing that repair found collators that catch a `TypeError` or `ValueError` of the template. The check now skips such a chat too, which also hides an error that only the check's own options cause.
Another model showed two such errors: a positional `tokenize`, and an override that sets an option itself. Those collators crashed before, and are now unchecked, as in 0.5.0. A strict xfail shows the second.
