# K428: other or swapped fields trained records again

Found by a model testing recipes.

**Symptom.** A member with the recipe's chats as a prompt and a completion, or with its two fields swapped, trained records that were done or excluded. An exclusion with another field succeeded and blocked nothing.

**Cause.** The recipe's fields were only a default, and were never compared with the member's.

**Fix.** `check_training_fields` refuses another number of fields, and a field of the recipe at the other index. `check_query_fields` makes `exclude`, `attest`, `lookup` and `overlap` require `--allow-other-fields` for any other fields. They cannot refuse, because existing runs have such records. No tag changes.

**Cost.** A member with another form must convert its records. One with other names must confirm them in queries.

**Rows.** The option alone cannot tell `--text-field text` for a plain text file from the same option for a column beside `messages`. So `check_renamed_fields` decides for each row, before it is tagged: other fields are other names only if the row lacks the recipe's, or has equal values in them. Their number must be the recipe's, and so must their form where the name `text` or `messages` implies one. Every command prints its fields on standard error.

**Not covered.** Nothing shows that a plain text file, or a row without the recipe's fields, was derived from another member's record.

**Tests.** `tests/sources/test_run_identity.py`, `test_training_fields_may_be_renamed_but_not_swapped_or_dropped` in `tests/client/test_recipe_files.py`, and the tests of another form and other fields in `tests/integrations/test_recipes.py`.
