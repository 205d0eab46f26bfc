# K55: A glob trained the test split

Found by a model testing the sources. `records/**/*.parquet` trained all 50 held-out records of a repository that was refused as a
directory.

**Cause.** Splits were checked only for whole directories.

**Fix.** The matches of each glob are checked together, by conventional names and by the names that a README, `dataset_dict.json`
or `dataset_info.json` declares.

**Tests** (in `tests/sources` unless a path is given). `test_collections.py::test_held_out_split_is_not_trained`, which had
asserted the old result, and `test_globs.py`.

**Cost.** Training several splits takes one glob for each.
