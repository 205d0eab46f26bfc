# K683: an exclusion in another form than the trained one matches nothing

**Found by** a model testing [K584](k584-queries-of-untrainable-forms.md)'s fix. `exclude` succeeds for a chat with ShareGPT's `from` and `value`, and the same chat with `role` and `content` stays unclaimed.

**Cause.** The two forms are different records. The registry has only tags, and the recipe does not limit which form members train.

| Option | Result |
|---|---|
| Refuse the form (K584's first fix) | Chats that a member trains with its own `split_row` could not be excluded. |
| Convert the form before tagging | Changes the tags of an existing run. Not tried. |
| Require `--allow-other-fields` | ShareGPT's field is `conversations`, which needs that option anyway, so it would confirm nothing. Not tried. |

**Fix.** In a run with a recipe, messages without a role need `--allow-other-fields` *under the recipe's field names*, as serialized messages do. A renamed field therefore confirms nothing, and no refusal is final.
Without a recipe no form is known, and only equal records match.

**Test.** `test_an_exclusion_in_another_form_needs_a_confirmation` in `tests/sources/test_query_confirmation.py`.
