# K589: a directory of links trained a held-out split

**Found by** a model testing the client, with `corpus/letters` as a link to a repository's `data` directory.

**Cause.** The fix of [K492](k492-dataset-repositories.md) resolved only the source's root before it looked for a README and for shard names.

**Fix.** Each file's directory is resolved. A link to a single file is not, since the Hub's cache links every file to a blob.

**Test.** `test_several_splits_behind_a_link_within_the_source_are_refused` in `tests/sources/test_globs.py`.

**Cost.** Two `realpath` calls per directory; not timed.
