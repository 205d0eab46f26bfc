# K623: a collator that holds the bound `apply_chat_template` is not checked

**Found by** a model testing the training fixes. It is open.

**Symptom.** With `functools.partial(tokenizer.apply_chat_template, tokenize=False)` and a template that omits answers, 8 chats were done without them.

**Cause.** `collator_chats.py` shadows the method during the collator's call, but the collator has bound it before.

**Why it stays.** Observing that call would need a patch inside Transformers, for all threads. No fix was tried.

**Test.** The expected failure `test_a_chat_that_is_omitted_in_a_collator_with_a_bound_method_is_refused` in `tests/integrations/test_trl_chats.py`.
