# K492: a repository's held-out split and undeclared files were trained

**Found by** a model testing record files. All 10 held-out records, and 14 lines of `LICENSE.txt` and `requirements.txt`, were trained.

**Cause.** A regular expression looked only for lines that start with `split:`, and nothing read the declared paths.

**Fix.** PyYAML parses the front matter. The splits come from `configs` and `dataset_info`, and from the names of shards under `data/`. Directories and globs give only the declared files, with a warning for the others. The Hub's cache is refused if it has several revisions, since an older one has the records that were removed.

**Tests.** `tests/sources/test_dataset_repositories.py`.

**Cost.** A dependency, which is imported only for a README with declarations, and one `stat` per directory. A file that a member adds to a repository must be named.

A model testing training then passed a repository's `data` directory, and trained its held-out split: the shards' names were matched without that directory, and no README above the source was read. Shard names are now matched in the full path, and an enclosing README refuses files of several splits, but hides no file. Both checks also follow a source that is a link (`tests/sources/test_globs.py`).

The first parser read every scalar as a string, so `data_dir: null` named a directory "null", and the data files were ignored. A plain null now declares nothing.
