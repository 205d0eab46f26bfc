# K60: A dataset named `tmp...` and a repeated column were dropped

Found by a model testing the sources. 100 of 200 records of a `datasets` cache were trained, and `batch.rows` had only the last of
two `label` columns.

**Cause.** Every name that started with `tmp` or `cache-` counted as an output of `Dataset.map`. Rows are dicts by column name.

**Fix.** Only the exact form of a temporary file, and `cache-*.arrow` files that are not the dataset's own, are left out. Earlier
columns of a repeated name get their number. Refusing them would have refused the result of every SQL join.

**Tests** (in `tests/sources` unless a path is given). `test_globs.py::test_a_cached_dataset_may_be_named_like_a_temporary_file`,
`test_ambiguous_files.py::test_columns_with_one_name_all_reach_the_trainer`.

**Cost.** None.
