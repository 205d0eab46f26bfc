# K683: an exclusion in another form than the trained one matches nothing (open)

**Found by** a model testing [K584](k584-queries-of-untrainable-forms.md)'s fix. `exclude` succeeds for a chat with ShareGPT's `from` and `value`, and the same chat with `role` and `content` stays unclaimed.

**Cause.** The two forms are different records. The registry has only tags, and the recipe does not limit which form members train.

| Option | Result |
|---|---|
| Refuse the form (K584's first fix) | Chats that a member trains with its own `split_row` could not be excluded. |
| Convert the form before tagging | Changes the tags of an existing run. Not tried. |
| Require `--allow-other-fields` | ShareGPT's field is `conversations`, which needs that option anyway, so it would confirm nothing. Not tried. |

**Test.** The expected failure `test_an_exclusion_in_another_form_covers_the_chat_or_is_refused` in `tests/sources/test_query_confirmation.py`.
