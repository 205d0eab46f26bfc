# K427: a recipe trained other values than it tagged

Found by a model testing recipes, and by one testing record files.

**Symptom.** Chats in binary Parquet columns were trained as `<bytes>`. Tool calls from Parquet had a null for every other tool's arguments.

**Cause.** The tag came from converted values, but `select_example` took the raw row.

**Fix.** `convert_to_tagged_value` applies the tag's conversion, without normalizing text or sorting keys. `select_example` uses it, and so do a recipe's `tools`. No tag changes.

**Failed attempt.** The first version also converted rows for `SFTTrainer` without a recipe, which dropped a member's own null arguments. There, only values with bytes or arrays are converted.

**Cost.** With a recipe, a deliberate null argument is dropped and `1.0` is trained as `1`, because the tag does not distinguish them either.

**Test.** `test_bytes_arrays_and_null_members_are_trained_as_they_are_tagged` in `tests/integrations/test_recipe_text.py`.
