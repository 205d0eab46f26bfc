# K732: an upgrade suspends a resumed run again (open)

**Found by** a model testing the operator's tools. The new release restored from a stopped cluster of 0.5.0. The restore was abandoned, 0.5.0 started the old run, and `exclusions allow` resumed it.
At its first start with the new release, the run refused exclusions until another `exclusions allow`. Nothing is lost.

**Cause.** 0.5.0 ignores the marker files, so the ledger lacks their ids, and `commit_suspension` takes them as new.

**Not attempted.** `exclusions allow` could delete the markers or record their ids. A running restore relies on the markers too, and 0.5.0 does not know the ids' prefixes, so either needs tests with both releases.

**Test.** The expected failure `test_run_that_was_resumed_while_it_ignored_the_markers_stays_resumed`.
