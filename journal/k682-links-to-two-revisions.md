# K682: a directory with links into two revisions of a dataset was refused

**Found by** a model comparing the changelog with the known bugs. Release 0.5.0 read such a directory, as with `en` linked into one revision and `fr` into another.

**Cause.** The fix of [K589](k589-links-within-a-source.md) counted the revisions in fully resolved paths. So it could not tell a link to `snapshots`, which includes every revision by accident, from a link that names one.

**Fix.** A revision counts only if it is a component of the source's own path, below a directory that is or resolves to `snapshots`.

**Cost.** Links to an old and a new revision of the same files train the records of both, as separate sources do.

**Test.** `test_links_that_each_select_one_revision_are_accepted` in `tests/sources/test_dataset_repositories.py`.
