# K750: a text beside an empty chat is declined

**Found by** a model reading the TRL connector. With `formatting_func` or `dataset_text_field`, a row with its text in `body` and with `messages=[]` or `conversations=[]` is declined. Only `declined_record_count` shows that. The record does not become done.
If the text is in `text`, TRL raises `IndexError` instead. TRL alone raises it for all of these rows.

**Cause.** `_is_empty_chat` considers only TRL's own columns, although an option says that the text is elsewhere.

**Fix.** An empty chat is declined only if no option selects a text, and TRL does not get the empty column.

**Test.** `test_text_beside_an_empty_chat_is_trained`.
