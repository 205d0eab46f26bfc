# K589: a directory of links trained a held-out split

**Found by** a model testing the client, with `corpus/letters` as a link to a repository's `data` directory.

**Cause.** The fix of [K492](k492-dataset-repositories.md) resolved only the source's root before it looked for a README and for shard names.

**Fix.** Each file's directory is resolved. A link to a single file is not, since the Hub's cache links every file to a blob.

**Test.** `test_several_splits_behind_a_link_within_the_source_are_refused` in `tests/sources/test_globs.py`.

**Cost.** Two `realpath` calls per directory; not timed.

## Two later finds

A model testing this fix found both.

- **A regression.** Links to two repositories with one split each, `train` and `english`, were refused, because the shard names of all resolved paths were compared together. Behind links, they are now compared per `data` directory. Doing that without links too let `2026/data/holdout-*` pass beside `2025/data/train-*`, which `test_held_out_shards_in_another_data_directory_are_refused` now prevents. Names such as `test` are still compared across the whole source.
  Test: `test_links_to_repositories_with_one_split_each_are_accepted` in `tests/sources/test_globs.py`.
- **The same mistake elsewhere.** A link to `snapshots` in the Hub's cache trained every revision, including a removed record. `check_cached_revisions` now also resolves links to directories; at first that refused [links that each select one revision](k682-links-to-two-revisions.md). Links to single files are still not resolved.
  Test: `test_several_revisions_behind_a_link_are_refused` in `tests/sources/test_dataset_repositories.py`.
