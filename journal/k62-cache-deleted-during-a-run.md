# K62: A complete run failed if its cache was gone

Found by a model testing the sources. After training every record, `bodega train` exited with 1 if the cache had been deleted, its
disk was full, or the trainer had changed directory.

**Cause.** Counting distinct records needed temporary files in the cache, whose path could be relative.

**Fix.** Without those files, the count makes one pass over the open key file per partition. The state directory's path is made
absolute.

**Tests** (in `tests/sources` unless a path is given). `test_tag_cache.py::test_the_cache_may_be_deleted_while_it_is_in_use`.

**Cost.** Only in that case: one pass per million records, up to 64.
