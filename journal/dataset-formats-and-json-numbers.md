# A Dataset's format changed the numbers of its JSON columns

Suspected by a model that read the sources, and then reproduced.

**Symptom.** With `output_all_columns=True` and other `columns`, or in the NumPy or PyTorch format, 0.3 in a JSON column was tagged as 0.30000000000000004. The record then matched no copy in a file, and could be trained twice.

**Cause.** The exact parser replaced the values of `datasets` only in the format's `columns`, and only without a format type.

**Fix.** It does so in every column that a row has, unless the Dataset has a transform. Runs of 0.5.0 keep their tags, because the exact parser starts at identity version 4.

**Cost.** In the NumPy and PyTorch formats, a selected JSON column has Python values instead of arrays.

**Test.** `test_numbers_in_a_json_column_are_parsed_exactly` in `tests/integrations/test_datasets_json.py`.
