# K428: other or swapped fields trained records again

Found by a model testing recipes.

**Symptom.** A member with the recipe's chats as a prompt and a completion, or with its two fields swapped, trained records that were done or excluded. An exclusion with another field succeeded and blocked nothing.

**Cause.** The recipe's fields were only a default, and were never compared with the member's.

**Fix.** `check_training_fields` refuses another number of fields, and a field of the recipe at the other index. `check_query_fields` makes `exclude`, `attest`, `lookup` and `overlap` require `--allow-other-fields` for any other fields. They cannot refuse, because existing runs have such records. No tag changes.

**Cost.** A member with another form must convert its records. One with other names must confirm them in queries.

**Not covered.** `--text-field text` always passes in training, because plain text files need it. Another single field of the same rows cannot be told from another name. Reports do not print their fields.

**Tests.** `test_training_fields_may_be_renamed_but_not_swapped_or_dropped` in `tests/client/test_recipe_files.py`, and the tests of another form and other fields in `tests/integrations/test_recipes.py`.
