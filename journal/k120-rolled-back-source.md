# K120: A rolled-back source kept another release's records in the cache

A model testing the client switched a `current` link to a new release while an earlier file was tagged, and back afterwards. Every later
run trained the withdrawn release's 1,000 records instead of the source's, and said that it was complete.

**Cause.** A file's signature was taken at discovery, and the file was opened by its path much later. The new file's records were
stored under the old file's fingerprint, which the rollback made valid again.

**Fix.** Parsing compares the open descriptor's signature with that of discovery. If they differ, the signature is discarded: no window
from that file on gets a fingerprint, each of its records is confirmed before its batch, and closing the client names the file.
The parser version has changed since 0.3.0, so an index that is already wrong is rebuilt.

**Test.** `test_a_rollback_withdraws_the_replacement_and_does_not_reuse_its_index`.

**Cost.** After a rollback, the next run parses that file and the later ones again.
